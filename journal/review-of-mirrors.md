# A review of mirrors

The simulator and random faults had tried the rules. This independent review read the code for what they cannot reach. The runs were on four cores of a busy machine.

## Found

Both bugs have one cause: an owner hears of format 13 from the root, and the shards may have it sooner. Both are fixed.

- [Bug 1130](bugs/1130-mirrors-before-the-format.md): such an owner aborted when it dialled a mirror.
- [Bug 1131](bugs/1131-a-save-before-the-format.md): its `save` was acknowledged while the mirrors would miss the value.

## Run on real processes

These were scripts for the occasion, and are not among the tests.

| Suspicion | Run | Result |
|---|---|---|
| A stale clock, or a pause between two steps | Four writers put and delete 24 keys. Eight readers, also on the mirrors' hosts, use `get_many_into`, `match` and `restore_into`. Each answer is held against the acknowledged writes and that reader's earlier answers. One or two owners or masters stop for 0.15 to 1.3 s at a time. | 34 faults, 241,000 reads, none wrong |
| Shutdown and restart under questions | The same load, while nodes stop in order and return | 28 faults, 232,000 reads, none wrong, no crash |
| Races between the questions' thread and the core | Both, with only the owners built with ThreadSanitizer | No report in eight runs. See below for one failure. |
| A mirror keeps a dead leader's lease | Both mirrors reach only the leader, which is killed. Then one put, delete or clear, and a `match` elsewhere. | Right in all three, after 1.5 to 1.6 s |
| A new root leader forgets a grant | Four hosts pin against a quota of eight values, through 34 kills, stops and pauses of the root's leader | 256 pins, never more than eight at once |
| A `Refused` that takes effect | Saves and puts through 11 losses of the quorum, of 1.8 to 4 s each | None of 8,763 refused keys was there, and all 10,849 acknowledged ones were |
| Cache-only owners as mirrors | Two of four owners, eight shards | None was chosen |
| A mirror's end holds up overwrites | One key, of which it holds no copy | Longest put: 0.09 s at a restart, 0.05 s at a stop, 1.04 s at a kill. The last is the lease that the rules name. |
| A cut mirror names a holder that has left | R = 1, and the holder stops during the cut | **Not reached.** The stop took 1.3 s, which outlasted the mirror's lease. |

One run under ThreadSanitizer failed, with three reads that left their buffers zero. The script took a `Retry` in the list that `get_many_into` returns for a size. Once it told them apart, six runs had 19 such `Retry` and no wrong answer.

## Only read

- **Clocks and locks.** The core's time is taken under its lock, after the request has come. The questions' thread takes its own after the question. A `Changes` is in the table before its confirmation is queued. The transport stops before the core ends.
- **The feed.** Every command that changes or ends a record sets what `ChangeRing` and `MirrorFeeds` look at: clears, sweeps, losses, repairs, former holders, claims, pins and the second CRC. A snapshot empties the ring. A namespace's removal is a clear.
- **Fences, backups, recovery, other fleets, and workers of 0.3.** Nothing was found, and nothing was run.
- **Bad peers.** A question's size and keys are bounded, as are a link's outbox, the number of links and the waiting uses. No malformed question was sent to a real process.
- **A cached miss** only makes a save skip its search. The shard then decides.
- **Tiny owners, one owner, and 600 at once.** Tables beyond the allowance are dropped at the next step, and the mirror then abstains.
- **The pace of rounds, and small packets after a stall.** No lost wake-up, and no way for either to change an answer. Of the passing of slow targets and relays only the difference was read.

## Two suspicions

Neither was reproduced. A later reader examined both.

- A mirror that resumes keeps its old position while it applies the new leader's changes. If the masters then go back to a backup that has that position but not those changes, it could resume with records of the other history. The owners' witness should refuse that backup first. But nothing orders the witness before the changes, so a mirror now forgets its position while it resumes. A resumption that is cut short costs a load.
- A `Watch` that is delayed until its sender has been dismissed and enlisted again would resume a table that was dropped. That mirror would abstain until its next epoch. It needs a delay of five seconds within one epoch. It is left, since a mirror without a table gives no vote, and a miss needs every mirror's.
