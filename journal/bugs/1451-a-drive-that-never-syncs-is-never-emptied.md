# Bug 1451: a drive whose first sync failed was never emptied

**Found by** a tester of the owners' storage.

**How it showed.** After a reboot one of two drives read, but took no writes. Its owner was not ready after 120 s, and half of its pins never reached the sound drive.

**Cause.** Only claimed rows left a lost drive. An unclaimed one kept the repaired copy in memory from being written, so the predecessor stayed a former holder.

**Fix.** A row that was found becomes a spare too, once its value is in memory. The owner reports such a drive as lacking, so repair does not wait a minute. The script is ready in 2 s.

**Cost.** One failed first sync makes a drive lost until the next succeeds, so rows of values in memory may move needlessly.

**Test.** `UnequalDrives.OneThatTakesNoSyncAtAStartIsEmptied`.
