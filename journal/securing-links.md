# Securing the links

Every connection starts with mutual TLS 1.3. The question was what follows on the data links, where
encryption rules out `sendfile` and touches every byte twice more. Both ways are built, and
`--encrypt-data` chooses.

Three alternating runs of each, on loopback and 16 cores of a machine whose other cores were busy.
The CPU figures are steadier than the waits.

| | Authenticated | Also encrypted |
|---|---|---|
| `replay --workload chat --load 5 --duration 7`: restore p50 | 1.07–1.13 ms | 1.65–1.73 ms |
| restore p99 | 4.9–5.5 ms | 13–15 ms |
| owners' cores | 1.8 | 4.5–4.6 |
| verified GB per core-second | 0.49–0.51 | 0.25–0.26 |
| `remote --only wire`: both owners' CPU for a get of 1 MiB | 1.0 ms | 2.4–2.6 ms |

Encryption halves the work that a core does, so it was off unless asked for, until [K24](bugs/K24-values-in-the-clear.md), and
[security.md](../docs/operating/security.md) says what that leaves open. Kernel TLS was not tried. Control links
are always encrypted; their share was not measured.

**A certificate for each role**, not one for the fleet: a GPU host that is broken into cannot join
Raft. One for each node would allow revocation, at the price of an authority that must be kept.

**HTTP runs on our own event loop**, with Boost.Beast's parser. cpp-httplib, the first plan, gives a
thread to each connection, so a few slow clients would have blocked the health checks.

## The cost of a handshake

600 owners on one machine served next to nothing with TLS. So did 200 on eight cores, where a profile
put two thirds of all time in OpenSSL's handshakes: each owner opens several links to every other.

The guess was that certificates were the cost, so nodes of one role, which share a key anyway, got a
pre-shared secret made from it. It hardly helped. The profile was full of big-number arithmetic: that
machine's OpenSSL preferred P-384, for which version 3.0 has no fast code. poolkv now names its groups,
as it does its cipher.

| Both sides of one handshake, one run each | Certificates | The role's secret |
|---|---|---|
| P-384 | 5.1 ms | 4.2 ms |
| X25519 | 1.2 ms | 0.36 ms |

With both changes, those 200 owners served 100% of their restores in place of 10%. Session tickets
would not have helped: the cost is in the first link between two owners. The secret was later dropped
again, for the reasons in [binding-links.md](binding-links.md).

## What the tests found

**A link that trickled was never closed.** After a storm of flipped bits, one owner stayed silent for
good with all its links up. Reading the code for a lost message found nothing, and asking the masters
again would not have helped. A loop that flipped bits between 16 owners and their masters hung in its
first round, and `ss` showed the cause: a flip in a SYN's window scale had left a connection that
carried 300 bytes a second. Old messages kept arriving, so it was never silent. A link is now closed
when bytes have waited 3 s in its socket (b75113d); ten rounds then all recovered within 6 s.

**Strangers could fill an owner's data port.** It took 10,000 connections before their handshakes,
and then refused real peers. Each port now keeps 512 strangers, and the oldest makes way.

**The fuzzers** found an owner and a leader trading refused epochs without pause, after a forged
renewal, and arithmetic on a null pointer in a prefetch (both 2e657d5). Each of the 11 then ran
twice more for 10 minutes with no finding. The five that build a fleet for each input manage only
27,000 to 60,000 inputs in such a run, and the others 0.5 to 2.2 million.
