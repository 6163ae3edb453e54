# Bug 1436: a master's proposals had no bound

**Found by** a tester of the guards.

**How it showed.** One link that repeated an order, or a run of puts, grew a master by gigabytes in seconds.

**The cause.** The bound was the owners' own windows, which nothing enforced. Orders had none.

**The fix.** All that goes to the root's log is repeated by its sender, so the root drops it while 256 KiB wait. A shard may drop no request of an
epoch. So while its log is 100 ms behind, each lane keeps a `Tab` of what each owner sends for it, and closes the link at 8 MiB. The tab is the
owner's and not the link's, so to dial again gains nothing. To stop reading the link would have held up its renewals for the other shards unseen.

Two of the tester's leads had the same cause. An owner's identity, which the root keeps for good, has at most 4 KiB, and `machine` 255 bytes.
A mirror closes a link whose answers have waited unread for 4 s, where it kept 8 MiB for each without end.

**The cost.** While a log is behind, a hash lookup for each write.

**The tests.** `GateTest.AnOwnerThatSendsFarBeyondItsWindowsLosesItsLinkUntilTheLogHasCaughtUp`, `.TheRootLinesUpOnlySoManyOrdersAndTakesOneThatIsRepeatedLater`,
`.NoOwnerRegistersWithANameForItsMachineThatHasNoEnd`, and `QuestionLinks.APeerThatLeavesItsAnswersUnreadLosesItsLink`.
