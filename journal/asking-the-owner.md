# Asking the owner: a socket, or queues in shared memory

Every remote read and every write is at least one round trip between a worker and its owner. Nothing
may spin, since the cores are wanted for inference, so both sides sleep.

`bench/local/wakeups.cc` at 7dfc137 interleaves four ways, 2,000 round trips each. Two runs on a busy
machine, p50 and p99 in µs:

| Request | Reply | Run 1 | Run 2 |
|---|---|---|---|
| socket | socket | 68, 145 | 83, 162 |
| socket | shared memory and a futex | 67, 146 | 89, 161 |
| shared memory and a futex | the same | 65, 134 | 72, 149 |
| socket | socket, through a reader thread | 116, 213 | 125, 233 |

The medium hardly matters. The number of threads that must be woken does. A client is shared by many
threads, and with replies on one socket, whichever thread reads a reply must usually wake another: the
last row.

**Choice:** requests on the socket, and each reply in a mailbox of its own with a futex.

- The owner wakes the thread that asked, however many are waiting.
- A reply always has room, so a stopped worker needs no backlog in the owner.
- The owner parses nothing that lies in a worker's memory, where it could change during the parse.
  That is worth more than the 2 to 17 µs that a shared request queue saved.
- The socket keeps messages whole, so threads send without a lock, and it reports the owner's death.

Calls that complete on a file descriptor run the blocking ones on a few threads. That costs them two
more wake-ups, and spares the client a second, asynchronous form of every call. Their copies need a
thread in any case.
