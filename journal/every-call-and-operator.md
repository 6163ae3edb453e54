# Checking every call, and an operator

**The problem.** A review of 649951d got wrong answers from real processes, and
[the independent check](independent-check.md) had passed that commit. It drove half of the Python
client's calls, in batches of at most 200 keys, and none of the C++ client's. Its faults were those of
machines, and hardly any of people. So [tests/faults](../tests/faults) was extended, again without
reading the implementation, while the fixes were being written.

## Can it fail?

Each row is one round on the programs and clients of 649951d.

| The known bug | Scenario | What the check said |
|---|---|---|
| `get_many_into` tears a value in a large batch | `calls`, without the Python workload | 2 reads of bytes that no put wrote, both by the C++ worker |
| A cancelled call goes on using its buffers, and a forked child reaches the pool through inherited arrays | `calls` | 4,998 reads of bytes that no put wrote, and 58 complaints about held bytes |
| A replaced master wakes, and both sides of a partition lead | `twins` | 33 keys not linearizable, and the old master never ended |
| `--recover-without` outlives its incident | `mistakes`, that act alone | 207 keys not linearizable |
| A shard with most disks empty goes back in time | `lost-fleet`, `lost-shards` | 5 and 3 keys not linearizable, under a healthy status |
| Owners take leases from another fleet's leaders | `refounding` | 121 acknowledged puts could not be read once the missed masters were stopped |
| A leader that no owner reaches keeps its shards | `firewalls` | no service for 60 s, under a healthy status |
| A bad copy is never replaced | `bad-copy` | it was still served after 60 s |

The check on public calls failed by itself when `Pending.close` was added, and again for `restore_stream`. The bugs in tensors'
sizes, engines' keys and links' security are not within this check's reach, and have tests of their own.

## What it found in the fixed programs

No answer was wrong in any run. Two things stopped that should have gone on:

| | Found by | Outcome |
|---|---|---|
| **A second process displaced a running master.** One peer's loss of its link to that master was enough: a reset connection let a clone on an empty disk take over, and a partition let a replaced host do so. The running master ended with status 3, and the winner had an address that no owner knew | `operator-storm-5`, seed 23, and `twins`, seeds 1 and 24 | fixed (f497129), and those seeds hold |
| **A second `reset --without` left groups dead for good.** If the root's leader survived both incidents, the groups that it had led since the first reset never served again, though it counted them as led | `lost-fleet`, in 5 runs of 5 once the same hosts were lost twice | gone at f497129, and `lost-fleet` now always does it |

Every master also logged a stalled disk as it started, which is fixed.

Four failures were the harness's own:

- It wiped a disk without syncing, so a power cut just afterwards brought the files back.
- It expected that a replaced host which boots while its successor is down must lose. The guide
  promises only that one of them counts, so now exactly one must end with status 3.
- It did not write down a fault that got stuck half-way, and so had no excuse for an `if_absent` that
  replaced a value during that fault's partition.
- It did not restart an owner that `reset --without` had left behind, as the guide says to, though the
  status named it (`wreck-storm`, seed 96).

## The runs

All were on one machine of 32 cores, whose load average was between 30 and 140 from other work.

| | Runs | Operations | Faults and acts |
|---|---|---|---|
| The new scenarios and their storms, just after the fixes (up to d5ee290), for up to 200 s each | 14 | 4,950,668 | 311 |
| Those and some older ones, with quorum reads and then with several threads in each master (d5ee290 to 4a4b018) | 24 | 6,314,061 | 1,080 |
| With streamed restores, 13 of them after the two fixes (2c34046 to 31a8a9b) | 15 | 2,274,101 | 286 |

The new scenarios of `make test-faults` took 78 s side by side on that machine, and take about a minute
each. One run of `calls` had the C++ worker and its library built with AddressSanitizer.

## Choices

- **A C++ worker of its own**, and not the Python workloads over a thin shim. The queue's templates, the
  moves of views and slots, and `fork` among native threads are what a shim would have hidden.
- **Stand-ins for the Python client.** One set of recorded steps runs directly, through a polled queue,
  awaited and cancelled, so a new call gets all those ways for one line.
- **Coverage is measured, not listed.** Python's calls come from the module itself, and count once a
  worker has made them. The C++ ones come from the library's symbols and the headers' inline methods. That
  shows only that the worker's code uses them, and neither notices a new *argument* of an old call.
- **A reset excuses only the keys that had stopped.** No public call tells a key's shard, so the harness
  asks for every key before it gives the order. Those that get an answer must keep their values.
- **A new founding is a delete of every key.** That is stricter than an excuse for their loss: a value of
  the old fleet must be gone, and not merely be allowed to go.

Wrong guesses:

- A firewall on the master that leads most caught nothing in the old programs, and one on the next
  master did. So each master now gets its turn.
- Missing two masters of seven in a founding caught nothing, nor did three of nine at first. All the
  owners followed the same old leaders, and so agreed. The loss shows when those masters are stopped.
- With two batches in five of over 1,024 keys, and a bug to find, one round took six minutes. Now about
  one in seven is, and a key that gave wrong bytes is not searched for an order as well.

Not tried: separate machines, clocks that disagree on the time of day when a master is replaced, and
upgrades between releases.

## The check repeated

A check that was independent of both the programs and the harness ran it again at the end, for 150 s a run, at
unused seeds from 7001, with a load average of 16 to 82. The daemons changed meanwhile, so each row has other programs.

| | Runs | Failed | Operations | Faults and acts |
|---|---|---|---|---|
| With quorum reads bounded: all eleven storms, and nine other scenarios | 20 | 2 | 15,215,083 | 1,179 |
| With an owner's frames gathered, which was then taken back | 7 | 0 | 11,992,951 | 324 |
| With the fix below: `twins`, five storms, `stalls` and `lost-shards` | 10 | 0 | 2,705,912 | 419 |
| After an amendment of that fix: `twins` and the operator's storms | 5 | 2 | 1,231,180 | 136 |

No answer was wrong in any run. The first two failures (`twins`, seed 7013, and `operator-storm`, seed 7017) were one bug:
**both twins ended with status 3**, and left the name to nobody. A replaced host booted again without its `fenced`
file, and its successor restarted within the 2 s in which no other disk is admitted. Each then waited 10 s for the
other to go. [twin-masters.md](twin-masters.md) has the fix. The last two rows repeat both seeds, and the logs
show restarts within those 2 s after which exactly one twin ended.

**The last two failures came from the amendment** (`twins`, seeds 7013 and 7039). A replaced host booted inside a partition and took
the name from its running successor, which ended with status 3. The status then showed that master as unreachable.
It took the successor's silence for absence, and [was replaced](twin-masters.md#fenced-for-good). With the replacement, both seeds pass, and so do `twins` at 7041 and `operator-storm` at 7017.
Another checker then ran `twins` twice, `operator-storm`, `disks` and `lost-shards` at new seeds, and every promise held over
1,609,740 operations and 109 faults.
