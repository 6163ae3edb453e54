# Bug 1442: a save that had stood in line sent all its blocks again

**Found by** a tester of the limits.

**How it showed.** Behind a burst of 3 s, a save of 64 MiB that were all there took room for them, and sent 64 MiB.

**The cause.** The search for existing values had the first quarter of the call's time. The wait for credit used that up, and so did the
earlier windows of a long save. The owner then looked for nothing, and still marked the slots as sifted.

**The fix.** The search gets a length of time, and no moment to end at. The client gives each window its own, and the owner starts it when the
request leaves the line, and again after a wait for a twin. It never takes more than half of what is left. A silent shard would make
every window use all of its time, so the client quarters that after each window which was late and got room. No message changes.

**The cost.** Beside a silent shard or holder, a long save searches for a third of its time instead of a quarter. One that also waits for a twin may wait for both.
A client of 0.4 has the fix only for its first window.

**The test.** `Credit.ASaveThatHasStoodInLineStillAsksWhatIsThere`.
