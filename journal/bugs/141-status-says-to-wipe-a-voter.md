# Bug 141: the status told the operator to wipe the disk that the fleet ran on

**Found by** a check of the operator's tools.

**How it showed.** A master's new host had a full disk, and never got its votes. The operator went back to the old host, on whose retired disk the fleet still served.
The status said to start that master on an empty disk. With one or two masters, or with three and another lost, that lost every value.

**The cause.** The tool gave that advice for any retired disk that answered, though one that still runs mostly still votes.

**The fix.** The tool counts each group's voters that answer and are not retired. If some group has no majority of those, it says to keep the disk running, and to start a successor on another host.
A master that the tool cannot hear counts as lost, so a short list of addresses errs on the safe side.

**The test.** `FleetStatus.NeverAdvisesWipingARetiredDiskWithoutWhichAGroupHasNoMajority`.

**The cost.** None.
