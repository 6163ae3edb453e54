# Bug 1140: a renewal passed the news of a key in doubt

**Found by** reading what [bug 1082](1082-news-that-waited-for-mirrors.md) had left. 0.3 has it too. No seed and no fleet has shown a loss.

**How it could show.** A key is overwritten, and its leader fails before the tombstone is gone. The new leader doubts the key until it has heard every owner, for a second at most. The sums give the holders their grants back meanwhile.
Then a repair, a move or a `Disown` changes the holders. `Saved` waits for the doubt to end, but renewals do not. So a holder that stops takes its old record for current, and may count on a dismissed holder that is cut off, as in bug 1082.

**Why only then.** An owner has a saved copy only once a leader has told it so, and no leader does while the key is unsettled. So the key of a granted value is unsettled only by a later leader's doubt, or because that value has ended, and `Revoke` never waits.

**The options.**

| Option | Against it |
|---|---|
| Send `Saved` at once. | It is a grant, and the key's former value may really still be served. |
| Change no holder of such a key. | `Adopt`, `Disown`, `Evict` and `Inherit` would each need a place to wait. |
| Hold back the renewals, or mark them. | The first costs leases in every such failover. The second needs a new field, which owners of 0.3 would not heed. |
| End the holders' epochs. | Each audits that shard once more. |

**The fix** is the last. If the record of an existing value changes while its key is in doubt, the leader sends its holders `Lapsed`, in the place of `Saved`. That voids their grants. The new sums do not match the old record, and its lookup waits until the key has settled.
The leader does not close the epoch itself, since the owner may serve until it hears. A new value has no grant yet, so ordinary puts end no epoch.

**The test.** `MirrorFeedsTest.NoHolderKeepsAnOldRecordOfAKeyInDoubt`, with the switch `lapse-untold-holders`. It shows what the holder hears, and does not play the stop. There is no test on real processes.

**A leader that is unsure of its quorum** holds `Saved` back too. This was only read. A renewal that it gives meanwhile is backdated to its last sure moment, and so proves nothing later.
Once it is sure again, a renewal can pass that `Saved` by one turn of the writer. But the `Decided` waits with it. So a holder that stops in that turn meets just what it would have met had the change come one turn later, and nothing keeps a record from changing after a renewal. It is left as it is.
