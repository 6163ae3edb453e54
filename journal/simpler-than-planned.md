# Four places where the protocol is simpler than planned

None of these was measured against the plan's version. Each removes a mechanism, and the simulator
and the models check that what is left is enough.

## A value's id is its copy's id

The plan gave each copy an id, so that a stale route could only miss. But a put's id already names
its bytes for all time, so (incarnation, key, value id) does the same, and a record shrinks by 8
bytes for each copy.

What a copy id would also have prevented is a late "free this" hitting a copy that has been made
again since. Here two different messages do that job. `Revoke` says that the value has ended, which
stays true for ever. `Released` says only that this owner is not named now; it belongs to an epoch,
arrives in order, and merely turns the copy into a cache.

## Every transfer is a pull

A put's other copies could be pushed, which saves two of its ten wake-ups. Instead the writer asks
the target to pull. Get, replication, repair, drain and the relay of a hot block are then one
operation, the receiver has room before any byte moves, and the transport has the shape of an RDMA
read. The wait for a save is not the number that matters.

## Silence fences nobody, ever

The plan fenced a silent owner once nothing depended on it. That forces a choice between "everything
resumes when the partition heals" and "a fenced incarnation is gone for good": the owner would have
to drop its pool and register again under its workers. Now it stays silent in the roster, its values
are repaired away, and when it returns its audit frees what it is no longer named for.

The cost: until an operator removes a dead owner, each failover waits the whole serving lease before
overwrites and deletes resume. At 600 hosts someone is always silent anyway.

## One link to each master, renewals included

The plan gave renewals a socket and a thread of their own. With one ordered link, "within an epoch
nothing is lost or reordered" is true by construction, and confirmations can be a single count.

The first version paid for it: overloaded masters lost thousands of leases, because renewals queued
behind lookups. The cure was not a second socket, since the master's one thread was the queue. It
now reads everything at once, answers renewals on the spot, and serves lookups in bounded turns.
[control-plane.md](control-plane.md) has the numbers.
