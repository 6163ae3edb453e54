# Bug 730: a closed disk with one damaged header was taken for a copy

**Found by** a reading of the first fix of [bug 682](682-a-snapshot-passes-for-the-disk.md), which caused it. The owner went on awaiting a better disk. So a value that no disk had gave `Retry` for good, and `poolkv wait` did not end.

**Cause.** A label counts as open if either header is damaged, and an open label of a run that had closed its disk counted as a copy's.

**Fix.** That rule is gone. The count of syncs, which is in both headers, tells instead. It costs nothing more.

**Test.** `test_a_closed_disk_with_a_damaged_header_is_taken_for_no_snapshot`.
