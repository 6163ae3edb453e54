# Bug 68: a rolling restart filled the last owners

**Found by** a check of the operator's tools.

**How it showed.** Eight owners, each half full, were restarted in turn as the guide says, with no load. Afterwards 7 to 9% of the values had been evicted, though
several pools were under 30% full. With pinned values, `poolkv wait` never passed after the fifth owner.

**The cause.** A repair's target was chosen by the size of its pool alone. Each drain then adds the same to every owner, so the last to be restarted has up to
2.7 times its share.

**The fix.** Renewals tell the leaders each owner's room, and [the choice goes by it](../../spec/protocol.md#members-silence-and-repair). Candidates are drawn one by one.
They used to be neighbours in the roster, which in a rolling restart are all full or all empty. In a rough model of the restart, the fullest pool ever reached:

| Weight | 8 owners, 50% full | 70% full | 600 owners, 50% full | 70% full |
|---|---|---|---|---|
| The pool's size | 128% | 168% | 148% | 204% |
| Times its room | 88% | 102% | 90% | 112% |
| Times the square of that | 76% | 90% | 81% | 92% |
| **Times its fourth power** | 68% | 85% | 70% | 86% |

An empty owner that can fetch nothing would now draw nearly every order. So one that fails an order is seldom chosen for a while.

**Tests.** `test_a_rolling_restart_ends_and_evicts_nothing` and `test_an_empty_owner_that_can_fetch_nothing_does_not_draw_every_repair`.

**The cost.** A renewal has two more fields. In a small, full fleet, an owner that has just restarted takes nearly all repairs, so its link bounds their speed. That was not measured.
Beyond about 70%, or with few owners, a restart still evicted, which was [bug K3](K3-drains-evict.md).

**Not chosen.** Always taking the emptiest. Room is up to 200 ms old, and every shard would fill the same owner.
