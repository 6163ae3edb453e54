# Bug 706: of five hosts that were powered off in turn, the third never went

**Found by** a check of the fix of [bug 624](624-the-last-host-stays-on.md). Two of three masters had gone with the first two hosts.

**The cause.** Without masters, an owner left its pins to its disk only once all others had said that they stop too. Those were waiting for their turn.

**The fix.** An owner that has no lease, and reaches no majority of the masters, can take no pin either, and now says so in its answer.
One that is alone in being cut off still stays. So does one whose masters run without a leader, since their roll call may need it.

**The tests.** `test_each_host_powers_off_before_the_next_is_told_to`; `PinsAreLeftToADiskOnlyOnceNoOwnerHasMasters`.

**The cost.** A field in format 12. Each such host takes its `drain_timeout`. An owner that is stopped in a longer outage of the masters now leaves its pins to its disk, as it does when they fit nowhere.

**Since replaced.** An owner with a sound disk now [asks nobody](../stops.md).
