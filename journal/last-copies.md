# Who may give up a last copy

## The problem

`poolkv remove` fenced an owner and ended every value that only it held, pins too, with no question asked
([bug 945](bugs/945-remove-ends-last-copies.md)). A start with `--fresh`, or without the `disk` setting, did the same to a
disk ([bug 946](bugs/946-a-successor-leaves-its-disk-behind.md)). Since an owner with a sound disk now stops without
anybody's word, a stopped owner with last copies is an ordinary sight. In the test of bug 811, removing one lost 27 of 80
pins.

## The options

| | Why not |
|---|---|
| The tool checks the status first. This was the prototype. | An older tool, or any program that speaks the protocol, goes round it. Two tools at once each see the other's copies. |
| Refuse while any record names the owner. The shards have that count already. | Nearly every removal of a dead owner would need `--force`, which then becomes a habit. |
| Each shard keeps a count of last copies for every owner. | Every change of any owner's health changes it for millions of records. |
| A shard refuses the roster that would end a value. | The root has fenced the owner by then, and the shards would disagree. |
| **The root asks the shards' leaders, who walk their records once.** | Chosen. It costs nothing until somebody asks. |

## Details

- **What is last.** Another holder counts only if it is live, and has a sound disk or none. A silent one may be dead. A draining one
  may be about to go on this owner's word. A former holder's copy counts as last unless a live holder has a disk, and is
  not the one whose sync is awaited.
- **Two at once.** Requests take turns, a count begins again after any fence, and a shard counts only under a roster that
  has every earlier fence.
- **No answer is a refusal,** after 10 s. That includes a shard that release 0.3 leads. The question is not stored, so
  it does not wait for `poolkv upgrade finish`: a dead owner must be removable in order to finish.
- **A refusal is committed.** The tool repeats its order twice a second. If the leader merely answered, an earlier copy
  might still take effect, and the tool would have to say that the outcome is unknown. In format 12 it still does.
- **One copy of each value.** A count of zero says nothing of the next put, so a live owner must be drained first.
- **`--fresh` erased the disk before it had met a master.** It cannot ask first, since its purpose may be to let a roll
  call pass, and until then there is no root. So it now leaves the disk unopened until it has registered, and the root
  judges the registration. The owner has no `--force` of its own: one order gives copies up, and the waiting owner then
  joins by itself.
- **A trap on the way.** A refused run had already marked its new, empty pool as the fleet's. The next run then preferred
  that pool to the disk, and would have been refused in turn. A pool is now marked only at the registration.

## Evidence that still holds at the commit

In release 0.4 the count could be ten seconds old, and took the roster's word that a holder lived. Two removals counted
on holders that [were dead](bugs/945-remove-ends-last-copies.md) or [had stopped](bugs/1410-a-removal-and-a-stop.md).

| | Why not |
|---|---|
| Each shard counts only holders that have renewed since the question. | An early shard's answer still ages while a late shard counts, and a leader of 0.4 would not do it. |
| The committed removal carries the set of owners that it counts on. | That is a new field in the log. |
| **The root counts again when an owner ceases to be live, and after the count waits until each has echoed a new stamp.** | Chosen. It needs only heartbeats as they are. A removal takes up to 0.4 s longer. |

- **A stop takes no holder's word until the root has committed it.** The log then orders the stop and the removal.
- **A refusal takes a second walk,** 0.6 s after the question. At first there was one, and a test removed an owner just after
  the other holder's disk had opened. The shard still had the renewal that called that disk unwritable.
- **A successor waits while its predecessor answers** ([bug 1409](bugs/1409-a-used-name.md)). To wait for its silence would
  have cost every crash 1.5 s. A closed link is enough, since a process that ends closes its links.
- **Force spares an owner that runs and has copies** ([bug 1408](bugs/1408-advice-after-a-power-cut.md)). A silent owner's
  report is old, so it refuses nothing, and to stop the owner is always a way on.
- **`--fresh` asks before it drops a kept pool** ([N1](bugs/N1-fresh-drops-a-kept-pool.md)). The host may lack the memory for
  two, and no message asks without registering. So the run registers with a pool of 1 MiB, and then starts again.

## What is not guarded

A holder can die just after it has shown that it runs. That is the loss of R owners.

`--fresh` under another `name` drops the former name's kept pool. Without the flag that start is refused, with those words.

A silent owner's pool counts as gone if its successor has another boot id, and the same machine name or address. So does
that of a silent owner without a keeper on the same kernel. The exception is a successor that the root's leader
[has seen beside the running owner](bugs/1630-a-namesake-lies-in-wait.md).

The root knows that an owner has a disk by its mark, or by its shutdown. So a new disk is not guarded until the root has
committed its first mark, which takes a second or two. An old test of `--fresh` went on passing for that reason.

An unusable or blank disk needs no guard. Its owner registers as an heir, and the predecessors stay awaited until
[no shard owes them anything](room-for-pins.md).
