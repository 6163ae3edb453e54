# Bug 64: a stopping owner counted on a holder that no longer had the value

**Found by** a review of the fix of bug 2.

**How it showed.** By reading [bug 2's fix](02-upgrade-loses-values.md). On real processes: while the masters were away, one holder's scrub dropped a
damaged copy of a pinned value. The other holder was stopped, left with the only good copy, and the value was lost. On the cores, an owner that had
missed the news of a move left on the word of the former holder.

**Cause.** `Staying` spoke for an owner. Which values that owner had, the asker took from its own last records.

**Fix.**

- `Leaving` names values, and `Staying` those of them that the answerer has. Each value is confirmed once, and only the answer as a whole must be recent.
- `Staying` counts the answerer's damaged copies. When that count grows, the asker asks for everything again.
- An owner confirms a saved value only if its own record names the asker. So a new holder cannot count on one that has missed the move, and that might go
  on the word of a former holder which has missed it too.
- An owner asks only those that its copies name. Before, an older owner that could not go made every other stopping owner forget its answers five times a second.

**Tests.** `test_an_owner_stays_if_the_other_copy_has_gone_bad_while_the_masters_are_away`; `GracefulStops.AHolderWhose*` and `GracefulStopsAfterAMove.*`.

**Cost.** Both notes are longer. An owner asks about 32,768 slots five times a second, so one with a million values needs six seconds before it can go with
any of them unmoved. Its drain goes on meanwhile.

**What failed.** The first version never began a second lap over the slots while their number kept growing, and so did not ask again
(`AnOwnerAsksAgainThoughItsSlotsKeepGrowing`). That only kept an owner waiting. Its test also showed [bug 65](65-a-reservation-keeps-its-owner.md).

**What was not chosen.** A digest of the values that two owners share would hardly ever match while a drain moves them. To go only under serving leases
would keep every stopping owner through any outage of the masters.

**What it rests on.** A copy that has gone bad and that no scrub has found yet is confirmed. A holder may die just after its answer.
A former holder's earlier word still counted too, which was [bug 108](108-former-holders-word.md).
