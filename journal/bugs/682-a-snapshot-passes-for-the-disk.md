# Bug 682: a copy that was made during the last run passed for the disk

**Fixed** for as long as any group can commit a mark: see [the marks](../disk-marks.md), which also has the limit that
remains. What follows is how release 0.3 left it.

**Found by** a check of the fix of bug 531. Both owners started on snapshots of their disks, and a pin that was put
after those were taken was lost, though the real disks had it.

**Cause.** `KeptDisk::examine` went by the label's writer, which is the same in both.

**The first fix** took an open label for a copy's if the run had closed its disk. It did nothing after a crash, and
caused [bug 730](730-a-damaged-header-passes-for-a-copy.md).

**Fix.** The index's header has always counted its syncs. An owner now reports the count of the latest sync that covered
a write, and the root commits it as the disk's *mark*. A disk that falls short of the mark is a stand-in. Its own count
goes on rising, so a stand-in's label names no writer at all.

A mark leaves the root's version alone. Otherwise every owner and shard would get a roster twice a second. No owner
witnesses it either, or every backup of the root would be outdated at once.

**Not chosen.** To commit the mark only at a silence fails if the masters lose their power too. The witness record could
hold it, but goes back with a snapshot of the whole host.

**Tests.** `test_a_snapshot_does_not_pass_for_the_disk`; `CopiesFromRunsThatCrashedEndNoWaitHoweverLongTheyAreUsed`, which
catches `check-disk-mark`; `CopiesThatLackNoWriteAreAsGoodAsTheDisks`; `TheMarksOfDisksAreNoNewsToAnyOwner`.

**Cost.** While disks are written, two entries a second in the root's log, and 13 bytes a second for each disk. It
begins at `upgrade finish`. A drive that loses writes which it has synced now counts as a copy. A copy still passes if
all that it lacks came after the last mark: in the two seconds before the crash, or while the root was out of reach. So
does one whose index was copied after the last write, and its values before.

**The attempt at the rest.** Every disk that was not closed counted as a stand-in. That kept the pin. But five unit tests
and two on real processes failed, among them a plain power cut's: a stand-in ends no wait, so a value that is truly gone
is awaited for ever.

**Why no check closes the rest.** Take a copy just before a write, and let the holders crash before they tell anyone of its
sync. Now let them instead lose their power just before that write, and start on their real disks. The masters and the
heirs have the same bytes in both cases. In the first they must wait, and in the second they must go on by themselves.
Only a put that waited for the sync and its mark could part the two. Marks of idle syncs would catch older copies, for
entries in the root's log without end. That was not built.
