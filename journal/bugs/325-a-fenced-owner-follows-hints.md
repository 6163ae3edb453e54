# Bug 325: a fenced owner follows hints

**How it showed.** The second checker's `fence` removes an owner that cannot hear the masters. On seed 200204, two reads on such a host began 0.09 and 1.01 s after `poolkv remove` had returned, and got bytes.
Both were `get_many_into`, and each came 3.2 s after a `contains_many` of its key.

**The cause.** A probe leaves a hint for 5 s, and a read with a hint asks no master. Only the holder's lease was checked, and not that of the reader's owner.

**The harm.** No answer was wrong: the bytes were a live holder's, which vouched for them, and never the fenced pool's. So one could have excused such reads in the checker. But an operator who removes a host
expects it to serve nothing, and the checker cannot see whose bytes a read gave.

**The fix.** An owner uses a hint only under its own serving lease. Without one it asks the masters, as for any other read. `DirectReads.AnOwnerWithoutAServingLeaseFollowsNoHint` fails without that.
`AHintIsDeclinedWithoutAServingLease` now cuts off only the holders, and requires that the hint was followed. A second reader found it as strict.
