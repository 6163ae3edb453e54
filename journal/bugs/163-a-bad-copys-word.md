# Bug 163: a stopping owner went on the word of a holder that had not read its copy

**Found by** a reading of promise O4 against the code.

**How it showed.** Two owners held a pinned value, and one bit of one copy had flipped since the scrub came by. The other owner was restarted as the guide says, and the value was lost.

**Cause.** `Staying` says that a copy is held, and nothing read it. A save has had holders read their copies since [bug 5](05-save-on-a-bad-copy.md).

**Where else a copy is given up.**

| | On whose word | Has it read its bytes? |
|---|---|---|
| A drain, a repair, or the rebalancing of pins | The new holder's `Adopt` | Yes: a pull is checked as it arrives, and a cached copy is checked again. |
| A put that keeps no copy of its own | Each holder's `Stored` | Yes, as they arrived. |
| A save that finds a value | Each holder's `Verified` | Yes. |
| An eviction or a `Disown` | Nobody's | The value ends, or the copy is bad. |
| A move within one pool | Nobody's | No. The checksum moves with the copy, so a bad new place is one more failing page. |
| A stop | `Staying` | It had not. |

**Options.** Neither changes a message.

1. The holder reads before it answers `Staying`. That would protect a stopping owner of 0.1, but nobody from a holder of 0.1, and each copy would need the time of its last reading.
2. The stopping owner sends a save's `Verify` for each value that is confirmed. Holders of 0.1 answer that too. **Chosen.**

It keeps four of those under way to each holder. Without a limit, a whole fleet that stops would fill the line in which saves wait, and most questions would expire there.
A holder that finds its copy bad disowns it, and gets a good one from the owner that has stayed. The switch `verify-before-leaving` turns the rule off.

**Tests.** `test_an_owner_does_not_go_on_the_word_of_a_holder_that_has_not_read_its_copy`, `GracefulStops.AHolderCountsOnlyOnceItHasReadItsCopy`, and for moves `GracefulStopsAfterAMove.ACachedCopyTakesAHoldersPlaceOnlyOnceItHasBeenRead`.

**Cost.** The other holders together read as many bytes as the stopping owner has saved, R-1 times, during its drain. A copy that goes bad after that reading is [beyond any check](../trusting-memory.md#what-no-check-can-do).
