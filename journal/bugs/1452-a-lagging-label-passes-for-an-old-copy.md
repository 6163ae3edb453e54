# Bugs 1452 and 1454: a drive whose label lagged passed for an old copy

**Found by** testers of the owners' storage and of power cuts.

**How it showed.** An owner booted without the drive that had been labelled last. It then could not stop (1452). After a power cut, it went on awaiting its drives though both were back, until `remove --force` (1454).

**Cause.** The remaining drive fell short of the masters' mark, so it was a stand-in. No stop counted on one, and its next label had no writer, which erased its own mark.

**Fix.** [It is an ordinary drive beside a lacking one](../lacking-drives.md), and keeps its mark. The other drive's label covers the masters' mark when it returns.

**Cost.** None is known.

**Test.** `LackingDrives.OneWhoseLabelLagsIsWholeAgainBesideTheOthers`.
