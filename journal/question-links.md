# Links for questions

**The problem.** A `match` should take under 1 ms at the 99th percentile. Notes between owners share a link and its
threads with saves, which move 2 MiB in a turn, and each note takes the core's lock.

| Option | |
|---|---|
| Ordinary notes | They wait for both, and hold 10 KiB at most, or 170 answers. |
| One more lane of notes, as in the first trial | The answer needs a link of its own, so each mirror dials all 600 hosts. One thread takes questions and answers, and the core's lock for each. A question took 32 to 35 µs. |
| UDP | Not built. It needs its own sealing, pieces and retries, and a second port in every firewall. |
| **One link for both directions, and a thread for each** | Chosen. The mirror's thread never takes the core's lock. The reader's must, and so is another. |

A question link is dialled and secured as any other, so it is sealed wherever those are. After its `Hello` the listener
passes the socket on and greets, and only then do questions follow, so no bytes lie in the wrong buffer. The reader
shakes hands on a thread for saves, where that holds up no answer. On an encrypted link the frames have no SipHash tag,
which had taken about 50 ns a key at each end.

**Warming.** Every 25 ms an owner opens or keeps its links to one shard's mirrors, beginning at a shard that its
incarnation decides. So all are open 1.2 s after it has joined, and the hosts dial a new mirror in turn over that time.
A link that nobody has asked for in two minutes closes.

## The roofline

A question costs a mirror one wake-up, one `recv` and one `send`, as a bare echo does. Each key adds two or three cache
misses, which overlap, and 74 bytes on the wire. Here are two transports in one process, sealed, over loopback, with a
table of 1.5 million records. Other work filled the machine, so the tails mean little. Three runs, in µs:

| | Round trip, p50 | The mirror's CPU |
|---|---|---|
| A bare echo of 300 and 950 bytes, in the clear | 64 to 73 | 29 to 36 |
| 15 keys | 130 to 146 | 53 to 60 |
| 15 keys, from a table in the cache (one run; its echo took 83 and 40) | 116 | 49 |
| 16,000 keys, all from one mirror | 5,700 to 6,300 | 5,400 to 5,800 |

So a question takes 1.5 to 2 times an echo's CPU. Its round trip has one more wake-up than the echo's, from the thread
for answers to the caller. That thread could poll, as the trial's did. It does not, since that would spend a core's time
to gain tens of microseconds of a budget of 1,000.
