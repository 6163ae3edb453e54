# Bug 1410: a removal and an orderly stop counted on each other's copy

**Found by** a tester of the operator's tools.

**How it showed.** One shard's count was late. Meanwhile the other holder stopped on the word of the owner that was
being removed. The root then fenced that one, and the pin was gone.

**The cause.** A shard's answer stood for ten seconds, and only a fence voided it.

**The fix.** At [the gate](../last-copies.md#evidence-that-still-holds-at-the-commit), the count begins again whenever
an owner ceases to be live. An owner goes on another's word only once the root has committed its stop.

**The cost.** A removal is refused while owners keep failing. An owner without a sound disk does not stop while the root
has no leader.

**The tests.** `LastCopies.AreThoseWhoseOtherHolderStopsAfterTheCount`, and
`LastCopiesInMemory.LeaveOnAnothersWordOnlyOnceTheRootKnowsOfTheStop`.
