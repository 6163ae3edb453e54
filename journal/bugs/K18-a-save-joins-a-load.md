# Bug K18: a save counted on a load that began before it

**How it showed.** The simulator found it, with seed 21000222, and was then given an excuse.

**The cause.** `Verify` joined a load that had already read its bytes.

**The fix, and its cost.** After a joined load the copy is read again in memory, which costs one checksum. The excuse is gone.

**Tests.** `ASaveThatJoinsALoadHasTheCopyReadAgain`.
