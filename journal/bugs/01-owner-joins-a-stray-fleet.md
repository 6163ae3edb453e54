# Bug 1: an owner joins a stray master's fleet

**Found by** a test that failed now and then, and traced in a review of 3b8f549.

**How it showed.** `test_owners_take_nothing_from_the_leaders_of_another_fleet` failed now and then. With one master of
three formatted by mistake, owners that started while the other two were late said that they were ready, missed saved
values, and confirmed puts that nobody else saw.

**Cause.** An owner chose among the masters that had answered by its next tick, and then forgot its configured addresses.

**Fix.** It chooses only a fleet that more than half of its configured masters name, each counted once. No timer is involved.

That rule alone would strand every owner after `poolkv reset --without`, which may leave one master of three. So a fleet
keeps the id of its founding, its origin, through resets. An owner that hears of a later fleet of its own origin follows
it, and tells its next run which fleet that is. This replaces the guess that a master which changes its fleet on a live
link has been reset. An owner that had no link during the reset is no longer left behind, and the fault tests no longer
restart it.

**Tests.** `tests/cluster/owners/test_choosing_a_fleet.py`, and `fleet_selector_test.cc`.

**Cost.** An owner cannot start while half of its configured addresses are down or out of date, even if the fleet works.
Its log and the guide say to correct `masters`. The wire version is 8 and the disk format 6.

**Not taken.** To wait a few seconds and then trust a minority only moves the bug. To trust a minority that says that it has
shrunk would let in a leftover of any earlier fleet that had shrunk.

## A reset on one master's word

**How it showed.** `reset --without m1,m2` was given to m0, which was only cut off from them. The owners followed, and emptied their pools. Just after
the cut, the order reset only the shards that m0 did not lead. And a plain `reset` passed over a predecessor's disk that was only down, since its successor answered.

**Fix.** Each check-in names the disks that the owner hears. The tool refuses while an owner hears one that it does not, and while an owner is neither heard nor
named in `--without-owners`. [Masters check for themselves](49-forged-reset.md). `reset` must name each master whose own disk is missing, as `recover` must. It takes the name of
one that answers, so that an interrupted reset can be given again as it was.

**Tests.** `test_resets_of_one_master.py` and `OrdersTest`. The sabotage switches are `hear-every-owner` and `ask-owners`.

**Cost.** The operator names more, and a reset needs one owner that runs. The tool waits up to ten seconds before it refuses. A check-in grows by eight bytes for each master.

**What that missed.** A review of the fix let m1 go on alone after a reset, and then started m0 on its old disk, cut off from m1. The owners told m0 only of the disks of
its former fleet, and still counted as heard. So `reset --without m1,m2` was obeyed there with no owner named, and emptied the fleet that ran on. Now they tell such a master of
their own fleet's disks too, and the tool counts an owner as heard only by a master of the owner's fleet. The test is
`test_a_master_that_has_missed_a_reset_cannot_empty_the_fleet_that_came_of_it`.

**Not taken.** Owners could refuse to follow while their old fleet serves them. That only delays the loss, since the old masters take the new generation once they
meet it. If those refused too, two fleets would serve the same keys for good, and a lost value would become a wrong answer.

**What was left.** A master is cut off together with an owner, and the operator names all other masters and owners as gone. Every node on that side then sees just what
it would if those hosts had burnt, when the reset must succeed. Both sides take writes from then on, so when they meet, one must lose its values.

## The tool, given only a stray master's address

**Fix.** The fleet goes on dialling that address. So a master tells the tool which masters of another fleet have dialled it within ten seconds, and, if it has no owners, which
masters foreign owners name. The tool refuses if those that the fleet does not know are as many as it has ever had. An owner's word does not count against a fleet with owners,
or one bad owner could keep the tool from removing it. Nor does it count at an empty disk, as it did at first: one false check-in there ended every `poolkv status`.

**Tests.** `test_a_stray_master_is_not_taken_for_the_fleet_if_its_address_is_the_only_one_given` and `HearsayTest`.

**Cost.** A fleet that is founded anew with half as many masters or fewer has no status while the leftovers of the old one dial it.

**What was left.** If no node of the fleet reaches the stray master, neither it nor the tool's list differs from those of a new fleet of one, which must answer.
Two more cases are left by choice, so that no single node can silence a sound fleet: a stray fleet with owners that only owners dial, and one with more masters than dial it.

## How it ended

`reset` went with [the roll call](../roll-call.md#the-four-rules), and all of its checks with it. A fleet is emptied only by formatting its masters, on their own hosts: `test_no_order_to_a_lone_master_empties_the_fleet`.

The status prints the fleet's id, and with `--fleet` the tool takes no other fleet's answer. Without it, a lone stray master still gives its own status. That loses nothing, since it passes no `wait`, `drain` or `remove-master`:
`test_a_stray_master_is_not_taken_for_the_fleet_while_no_node_of_the_fleet_reaches_it`. The tests of resets above were [replaced](../recovery-tests.md).
