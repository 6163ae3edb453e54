# Bugs 1420, 1429 and 1476: an `Interruptible` that threw mixed two values, and a nested one hid its queue's

**Found by** a tester of the clients, by reading the code.

**How they showed.** A C++ `Interruptible` threw in an `in_place` reservation. Another thread's put was then acknowledged with a third
key's bytes (1420). After 64 throws at a full socket, a client could send nothing more (1429). `Queue::interrupt` did not end a call that
had an `Interruptible` of its own (1476).

**The cause.** A throw could come out of any wait or copy, so every call had a second way to end early, which no test took. On that way a
slot and its buffer both abandoned one reservation, whose number the owner had given out again in between. A mailbox was never given back.
And only the innermost `Interruptible` was asked.

**The fix.** `Deadline::is_interrupted` asks the whole chain, and catches a throw. The call ends as at a timeout, and `Deadline::run` throws
at its exit. Each reservation also has a serial that is never given twice, and `OpenReservations` drops an end that is stale.

The serial is the client's own. On the wire a reservation is still its slot, since that also indexes the frozen table of leases, so a worker
with the client of 0.4 keeps the bug. `Slot` has the serial in bytes that it had already, so programs need no new build.

We did not throw from `Deadline`'s destructor, which would have spared each call its lambda: some compilers then never destroy the result,
and so would leak its leases.

**The cost.** Each reserved block takes a lock and a hash table's entry in the client. A stream gives no more after a throw.

**The tests.** `Interruptions.*` throw at the n-th question of every call, for every n, and count what the owner is told.
