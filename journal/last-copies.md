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

- **What is last.** Another holder counts only if it is live and its disk reads. A silent one may be dead. A draining one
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

## What is not guarded

`--fresh` still drops a *kept pool* at once, because the host lacks the memory for two pools while it asks. So it ends
last copies that are only in memory.

A holder that has died counts as live for 1.5 s, also after the masters have restarted. Its disk is still awaited, and is
guarded in turn.

The root knows that an owner has a disk by its mark, or by its shutdown. So a new disk is not guarded until the root has
committed its first mark, which takes a second or two. An old test of `--fresh` went on passing for that reason.

An unusable or blank disk needs no guard. Its owner registers as an heir, and the predecessors stay awaited until
[no shard owes them anything](room-for-pins.md).
