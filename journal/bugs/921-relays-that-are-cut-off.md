# Bug 921: readers waited for relays that were cut off

**Found by** a test under load.

**How it showed.** Two hosts reached the masters but no other owner. About 40% of the others' restores of blocks that those had just asked
for took 0.5 to 2 s, though both holders were sound.

**The cause.** Whoever asks for a value gets a place in its tree. A reader gives a relay 400 ms, since in a stampede a silent one is mostly
short of cores, and it went to a relay before any holder however long that had been silent.

**The fix.** A leader names no owner that has reported itself [cut off](../cut-off-owners.md), except to a reader that has too. That verdict
takes six to eight seconds, and a network that splits in halves gives none. So a reader also passes over a relay that it knows to have been silent
for 400 ms, and probes that one until it answers. Of 48 such restores the slowest now took 13 ms.

**What is left.** Before the verdict, each reader's first pulls from each such relay still wait. To keep the relay out of the tree in the first
place would not help: one that was cut off after it had asked would stay in it.

**The tests.** `test_readers_are_not_sent_to_relays_that_are_cut_off`; `Grants.OnlyAReaderThatIsCutOff*`, which catches `hide-cut-off-relays`.
