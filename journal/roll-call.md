# Masters that restart call the roll

**The problem.** Release 0.1 had nine open bugs in disaster recovery, and each earlier fix there had added a special case. They had two causes.

- Masters that restarted took silence for consent. They elected first, and a witness might object later. So a false history was born, and had then to be told apart and undone: bugs 17, 18, 62, 93, 115 and 126.
- `reset` and `recover` were orders that no log could carry, so each master had to judge from its own partial view whether one was true: bugs 1, 49 and 148.

## Options

| | Why not |
|---|---|
| More checks on each order, and more ways to mend a fork | That was 0.1: 2,300 lines, and a master that was cut off still could not tell a forged order from a true one. |
| Wait for every owner | At 600 hosts one is always down, so every power cut would need a person. It does not remove [the first limit](#a-backup-whose-witnesses-are-all-gone) either. |
| Keep each owner's sightings in a file | Owners would need disks, which can be restored or lost too. The limit stays. But it gets far narrower, so [this was added later](bugs/18-old-backups.md#witness-records). |
| Wait for the owners' incarnations | A power cut restarts them all, so it would never heal (`recover.pml`, `BREAK=6`). |
| **Wait for every voter and most owners, by name, and give orders only on a master's host** | Chosen. HDFS's safe mode is the model. |

## The four rules

1. [The roll call](../spec/consensus.md#the-roll-call) of disks, owners and entries (17e6398c).
2. The network carries no order that the root's log does not commit. `recover` goes through the data folder, and a new format takes the place of `reset`.
3. Histories never merge. The status names both sides of a fork, and a person ends one.
4. [A stopping owner](../spec/owners.md#stopping-an-owner) goes only on current records (9b9617e8).

| Rule | Ends by itself | Costs |
|---|---|---|
| 1 | Bugs 17 and 93, and the stalls 63 and 97, since an empty disk now answers for its master. With rule 3, bugs 18, 62, 115 and 126. | If the masters restart and half of the owners never return under their names, a person must act. |
| 2 | Bugs 49, 93 and 148, and bug 1's reset | Single shards cannot be emptied. Recovery needs the masters' hosts. |
| 3 | Every way for a false history to overwrite a true one | A backup that has elected must be wiped. |
| 4 | Bug 108 | Without masters an owner stays until they return, or until a second signal. |

A prototype of about 100 lines passed those bugs' tests on real processes, except where their set-up waited for a backup to elect. Of 210 other tests 38 then failed, none on a wrong answer or a loss.
Most waited for such an election too, or gave an order that had gone.

## What failed

- **Rule 4 was short by one lease.** At first any serving lease that held made a record current. But one from before the signal can outlast a cut, a move of the other copy and the crash of its new holder.
  The simulator lost a value so in 6 of 2,000 seeds. The lease must have been asked for after the signal (386b02b3).
- **"Nobody waits for an owner that was silent already" had a hole.** A backup that was made while all of them were silent waited for nobody. So they are awaited while none has checked in.
- **The tool worked the roll call out from outside**, to spare a change of format. It could only guess, and could not see a fork at all. Now each master tells whom it waits for, and who its rivals are.
- **One rule went with the merging that was still needed.** A backup that had elected itself kept its floor, and could then vote for a good disk that lacked the last write.
  `witness.pml` shows it (`BREAK=4`). Now a replica votes for no log that lacks what it has applied.
  Only the candidate can tell that, and at first it could win before it had heard of the voter's past. So a voter tells its past with each pre-vote that it gives.
- **Masters that moved while they were down waited for ever**, if another stayed. Its answers kept the owners from reading their configuration again. Now they read it whenever the root has no leader.
- **A new format did not wait as a reset had.** An owner of the former fleet could still serve a value that the new fleet had already called absent. One of 10,000 fresh seeds found that (705379, at 6625ceff). It is bug 167.
- **Orders that could not help were reported as taken:** on a lost group whose master had not restarted, and on a copy of a running master's disk. Both are refused now.
- **Three sabotage tests had gone blind**, since the new rules cover for the old ones. `replace-false-log` now matters only for entries that were never applied, and has a test of just that.
  `refute-false-past` moved to a test that catches it. The simulator needed 900 seeds for `masters-witness`, and now has [a scene for it](recovery-tests.md#a-second-reading).

## What went

Resets, inquests and the merging of histories were 1,066 lines of the product (aa13fe83). We had hoped to be about 1,000 lines shorter, and are not:
the roll call is small, but the local order, its refusals and the reports of who is awaited took nearly all of that back.

| Lines | Deleted | Added |
|---|---|---|
| The product | 1,697 | 1,635 |
| The models, with `reset.pml` and `inquest.pml` | 477 | 219 |
| Unit tests, the simulator, and the forger of orders with its tests | 1,819 | 1,367 |

[recovery-tests.md](recovery-tests.md) says what became of each test.

## What nothing can mend

Each proof is a pair of runs that look the same to poolkv, and in the first of which it must answer. [guarantees.md](../docs/guarantees.md#what-is-assumed) lists them as assumptions.

### A backup whose witnesses are all gone

In one run the power fails just after a backup is taken, and every owner restarts. In the other the fleet goes on, the backup is restored, the same owners restart, and all who know better are cut off.
The masters read the same disks and hear the same messages. They must serve in the first run, so they serve in the second. A mistaken `recover` is such a pair too.

A search of one group's 35 million states of disks, with Raft taken as right, found rule 1 safe if any one of these holds. [recover.pml](../spec/recover.pml) keeps a smaller form of it.

- No backup is restored.
- The voters never changed, and only a minority of the disks are old or empty.
- Half of the listed owners are live and remember something later. Release 0.1 lacked this one.

### Memory that changes after its check

Two runs agree up to the last check of a value's bytes, and in one of them a bit then flips before the caller reads it. No earlier check can tell them apart, and a later one only moves the moment.
That is so of a copy in the caller's buffer as much as of a view. Only memory that corrects its errors helps. See [when a view is verified](trusting-memory.md).

### Weights that are changed and put back

In one run an engine's weights stay as they are. In the other they are changed through a bare pointer, an earlier alias or another process, a step is computed, and they are put back before the next check.
Every check reads the same bytes and the same counts of writes, and the store returns what it was given. See [bug 26](bugs/26-direct-writes-in-vllm.md#what-no-fix-can-reach).
