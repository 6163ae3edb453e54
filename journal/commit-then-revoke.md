# Commit first, then revoke

## The problem

Workers hit their owner's index without asking anyone. So when a value ends, every owner that may
serve it has to stop before anyone learns of the change.

## The options

**Revoke, then commit** was the plan. The leader marks the key as changing, revokes, and proposes
once all have confirmed. Writing it out showed three costs:

- The leader has to predict what its own proposals in flight will do. Two puts of a new key both see
  "no record, so wait for nobody". The first applies and is granted; the second then applies with no
  revocation, and a read is stale. So every key with a proposal in flight needs a lock.
- The holders need a second message after the commit, to free the bytes.
- Eviction cannot wait for a silent owner, so it needs the opposite order anyway: commit a tombstone,
  and revoke in the background. That is two mechanisms, and their interplay.

**Commit, revoke, then tell** uses the eviction's order for everything. Every change that ends a
value leaves a tombstone, and the key is unsettled until the revocations are done. Meanwhile nothing
is said about the key. The change takes effect, for linearizability, when the key settles.

Only the second was built. The first was dropped on the argument above, not on a measurement. An
overwrite takes the same two round trips in either.

## What it gave

- One path (`Settlement`) serves overwrite, delete, eviction and loss. The leader acts only on what
  has been applied, so it predicts nothing.
- One message both revokes and frees.
- A key that is overwritten again while unsettled waits for nobody new, since the value in between
  was never granted. Without that, a hot key could stay unsettled for ever.
- An answer is made when it is sent, from the record as it is then. So the answer to a repeated
  commit can safely carry a grant.

The price is replicated state: the tombstones of the last 100 ms or so, and one small log entry each
100 ms to clear them. After a failover those keys wait for the old leases, up to 1.06 s.

## Holes found before any code ran

The Spin models were written from the first draft of docs/internals/protocol.md, and found eight places where
its words allowed a stale read or a false refusal. The two least obvious:

- A fenced owner leaves the roster, but its workers may go on hitting until its lease runs out. A new
  leader that waits only for the owners in the roster does not wait for it. So a fence is kept like
  a tombstone, and cleared separately.
- "This owner has renewed with me" proves nothing unless the renewal names the leader's term. It may
  have been sent long ago, before the owner took a lease from someone else.

## Later: revocations that ride

At first each revocation and each confirmation was sent at once. With 600 owners that is a system
call on each side for every holder of every evicted value, though nobody is waiting. Now they ride
with the link's next message, and the first question about an unsettled key sends its debtors a
`Hurry`. See [control-plane.md](control-plane.md).
