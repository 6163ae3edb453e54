# The tests that the five rules of durability changed

This is a model's second reading. It had written none of the code, and read every line that changed in the existing
tests and models after b807402b. The tests of clients, older releases, kept pools and credentials had another reader.

## Looser, and strict again

| Test | What had happened | Now |
|---|---|---|
| The fault `fill_pools` | Nobody had touched it. But it pins until it is refused, which is now at the limit on pins. Four pools were then 61% full, and all four took a plain put. | Open slots take the rest, and all four refuse that put. |
| The simulator's refused owners | Each was removed by force, which excuses its losses. So a guard that refused an owner with its own disk could have passed. | Only an owner that starts afresh may be refused. A first form asked for a disk without a label, and wrongly failed 4 of 60 `--backups` seeds, where false masters had labelled it since. |
| The simulator's rows | The bound of six runs and exact pages had gone in every format. | It holds until the root has committed format 13. |
| `test_a_file_beside_the_socket_makes_one_start_fresh` | Unchanged, and passing by a race: it gave `--fresh` before the root knew of the disk. With a pause of 4 s it failed. | It meets the guard, and is forced. [The gap](last-copies.md#what-is-not-guarded) is written down. |
| `test_what_an_operator_has_given_up_stays_gone[fresh]` | It was removed first, and so repeated its twin. | The fresh start comes first, and must wait. |

## Outdated by a rule, with the rest kept

| Test | Rule | What is still demanded |
|---|---|---|
| `test_a_small_disk_evicts_nothing_that_a_large_one_has` | A small disk bounds its owner. This is a real cost: 12 to 15 of 48 values stay, where 0.3 kept all. | The stop ends none. Added: each of the others is not-found and told as an eviction, and none as a loss. `test_charges.py` has the order of victims. |
| `test_owners_serve_while_their_state_folders_hang` | Plain puts and pins wait for the witness record. 0.3 acknowledged them after 250 ms. | Readiness, saves and reads. Added: the original pinned puts, which must be unknown and yet take effect. |
| Those of pins that move on a disk, and of bugs 820, 840 and 822 | Values never move. | Every old pin, in its old place, through the same power cuts. |
| Those of bug 811, and two of stops without masters | A sound disk stops without anybody's word. | All is on the closed disk, `remove` refuses, and every pin is read back. |
| `WithoutMastersAnOwnerWithABadDiskGoesAfterTheOther` | A last resort comes after ten seconds, and a master's farewell. It went within five, without one. | It goes, and the time is bounded on both sides. |
| `PinsBesideABadDisk` | Former holders. | More: both old disks keep every row. |
| The simulator's `has` | A former holder's intact row counts as its copy. | No former may be left in a healed fleet, but for a pin that no other disk can take. |
| Tests that pin over 80%, and that of bug 70 | The limit on pins. | The same shares and verdicts, reached by retiring a spare machine. |
| Forced removals in tests of disks, and `erase-disks` in that of bug 724 | The guard of last copies, and the new order. | The same ends. |
| Those of 682, 18 (two), 683 and K3 | Accepted limits. | The same scenes, with what does happen. |

The rest lost only their marks, or changed in names and set-up. `grants.pml` changed in a comment. No pair of modes and
no seed has left CI. Every sabotage switch is used in `src/` and named by a test whose filter matches something, and those
that went did so with their code. That was searched for, not run.

## Looser, and hiding a loss

`WithoutMastersNoRecordCountsThatIsOlderThanADeath` had been deleted, and failed when it was put back. An owner without a
disk, cut off from the masters, went on the word of a holder with a sound disk. But that holder may have been replaced
and released unawares, and its successor lost. The simulator's story `kDismissed` missed it, since its holder has no
disk. With a disk, and no farewell, 7 of 70 seeds lost the value. This is bug 995, which was open when the reading ended.

## The rows that left the table of bugs

- 703, 841, 850, 896, 888, 701, 823, 790, 792, 723, 842, 684 and two rows of 700 keep the tests that 0.3 was expected to fail.
- The new or changed tests of 682, 18, 70, 724 and the third row of 700 were run on 0.3's programs, and each failed.
- 664 and 720 were faults of 0.2's programs, and 27 and 781 of 0.1's client. They ended by refusing those. Their own tests
  now use 0.3's programs or are gone, so it is the tests of the refusal that stand for them.

The list of promises names only tests that exist, and has no id twice. Ten promises had been reworded without a row that
says so, and now have one.

## The later changes

Another model read the changes up to a05d4fa6, and ran nothing. Spare owners, the batches of old values, the quotas' larger
disks and the last puts' wait keep their verdicts. These are looser, and still are:

- The tests of receipts and of stops without masters now need a farewell. That is [bug 996](bugs/996-an-owner-outwaits-crashed-masters.md).
- `WithoutMastersNoRecordCountsThatIsOlderThanADeath` has no case with a farewell, in which the owner would probably go.
- The fuzzer of the disk's index checks bounds with its own copy of the rule, and builds no valid tail.
- `lost_to_a_power_cut` no longer reads while the owners boot.
