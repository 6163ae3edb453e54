# Bugs 1531 and 1535: owners erased their disks for a founding that nobody had meant

**Found by** a tester of the operator's tools.

**How it showed.** The only master was to move to a host on which a formatted master already ran (1531). Or all masters
started for a while on backups from between `--format` and their first start (1535). The owners took their fleet for
replaced, and emptied their pools and disks. All 20 pins were lost, though the true folders were never harmed.

**The cause.** An owner inferred from who answered at the masters' addresses that its fleet was gone for good.

**The fix.** A new founding counts only at addresses that are configured, or at which the owner's fleet has answered. And no
inference erases a disk any more: that takes `poolkv erase-disks`, as it already did for owners that had booted. Nor does
the `--fresh` of an earlier start, which the program's new run used to find in its arguments.

**The cost.** After formatting anew, no disk is used until the order is given. After a false founding, the
true masters' roll call waits until the owners have been rebooted, and their disks then need `poolkv reclaim-disks`.

**What is left.** Such backups are the very bytes that formatting anew makes, so the owners still follow them and empty their
pools. Values that are on no disk end. To hold the pools would take an order for every new founding, which an owner of
another fleet could hear only by a new field, and owners are promised to follow one by themselves.

**The tests.** `FleetSelector.OutlastsItsRootWhileTheOtherFleetIsOnlyWhereItsMastersAreToMove`, and
`test_disks_outlast_a_founding_that_is_taken_back`.
