# Bug 1406: a power cut lost values that had moved beside an opening disk

**Found by** a tester of power cuts.

**How it showed.** Two owners booted with sound disks that took 15 s to open. The two holders of 60 old values were drained meanwhile, and then the power failed. All 60 were lost.

**Cause.** Five seconds after its start, a new holder said that it could not write, which releases the former holder of an unpinned value. It said so at once if its disk stalled later.

**Fix.** A holder says that only if each of its drives is unusable or has given errors, or if none could sync for a minute, and a second for each 128 GiB.

We first set no limit. In the simulator an heir whose disk hung for good then never got ready, in 4 of 300 seeds: it took its predecessor's places by repair, and so kept that one a former holder.
By the same token one hung disk would have kept every drain in the fleet from ending.

**Cost.** A drain can take a minute longer while some owner's disk hangs.

**The limit.** After that minute the disk counts as none. An unpinned value that moves to such an owner is then only in its memory.

**Test.** `BadRowsAmongFour.FormerHoldersOutwaitDisksThatAreSlowToOpen`.
