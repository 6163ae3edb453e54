# Bug 1414: a drive that was busy or stalled was emptied by evictions

**Found by** a tester of the owners' storage, in plain use.

**How it showed.** An owner's first drive was full, and a second had been added. 100 puts then evicted 292 values, with the other holder's copies. A restart beside a drive whose first sync took 4 s evicted 173 of 300. If pins filled the small drive and the large one hung, every put was refused.

**Cause.** A drive that lagged, stalled or opened left the charge at once, so the others had to make room. But victims came from all drives, and those on the drive that was out freed nothing.

**Fix.** [A drive has named states](../drive-states.md). While one ails the charge is lifted. One that is out of service has no victims. The three scripts then evicted 99, none and none.

**Cost.** While a drive is slow, the others take its writes only as long as they have room. A full disk is then written as fast as that drive takes its share.

**Tests.** `UnequalDrives.*`, each with a budget of evictions. They catch `bear-with-ailing-drives` and `evict-only-charged-rows`.
