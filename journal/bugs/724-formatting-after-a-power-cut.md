# Bug 724: to format a fleet anew after a power cut leaves every disk unusable

Found by a check of the operator's procedures. The owners booted without masters, joined the new fleet, and used their disks only after `--fresh`.

**The cause.** Since [bug 404](404-a-foreign-disk-was-erased.md), a run erases only the disk of a fleet that it had joined itself.

**Why it takes an order.** These owners see just what they would if the masters were formatted on unmounted folders after a power cut. To erase would bring that loss back. Only an operator can tell the two apart.

**The fix.** An owner reports the fleet of a disk that it leaves alone, and `poolkv status` prints `poolkv erase-disks FLEET`. The root refuses its own id, and any that no owner
has come from, which catches a slip of the hand. It keeps the id among its facts, so the order holds for owners that start later. Each owner compares it with its own label, and then
treats the disk as a new drive.

| Option | |
|---|---|
| An order without an id | It would erase a third fleet's disk that was mounted by mistake, or the right disks after a second accident. |
| For the present members only, like `reclaim-disks` | That one must end with the incarnation, since a backup could bring it back. An id says the same for ever, and hosts that were off need it too. |
| Start the program again, as after an outlived fleet | That truncates the files, but all owners would drop their pools at once. |
| **A label with a new id, in the running owner** | Chosen. Rows count only under the id that they were written with. The old bytes stay until their room is used, as a deleted value's do. |

A pool can have the very id of the foreign label, so in that case each row is cleared as well.

**The tests.** `test_running_owners_use_their_disks_in_a_new_fleet`, `test_the_order_erases_only_the_disks_of_the_fleet_that_it_names`, and `ForeignDisks.*`, which catches `erase-only-named-fleets`.
