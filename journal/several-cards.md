# Several cards for TCP

**The problem.** A GPU host has four to eight cards, and an owner had one address. So a restore got one card's rate, and
[a dead card](cut-off-owners.md) took all of that host's copies out of use.

**The choice** is in [its README](../src/transfer/cards/README.md). RDMA was left out. Nothing here has run on a real card.

## Figures

`bench/python/several_cards.py` shapes veth pairs to 1 Gbit/s each way. Three owners and the worker shared three cores of a
crowded machine, so the links are slow on purpose. A restore is 128 sealed blocks of 1 MiB from two holders. One link gives 0.96 Gbit/s.

| Four links, Gbit/s | The first restore | The next five |
|---|---|---|
| Links spread over paths, and a loan's bytes dealt by card | 1.9 | 2.6 to 3.2 |
| The same, through the pool | 1.8 | 3.4 to 3.8 |
| Direct, with the two changes below | 3.3 | 3.7 to 3.8 |
| The same behind a router, directly; and through the pool | 3.7; 3.8 | 3.7 to 3.8, in three each |
| Direct on one subnet; one of the reader's cards dies silently before the fourth | 3.6 | 3.6, 3.7; 2.7, 2.8, 2.8 |

Saves get 3.4 to 3.7 in all of these. Three links carry 2.87.

- **A worker has no more threads than cores, and a thread reads one link at a time.** With three cores one card always idled. We had
  expected the sockets' buffers to bridge that. A loan now says how many cards it spans, lists its links card by card in turn,
  and gets two threads for each card. That is the gain in the later restores.
- **An owner that holds no copies never warmed its links to one holder**, since the warmer took itself for one of the list. Half of the
  first restore then came by one new link. That is the gain in the first.

## Options

| Question | Tried or weighed | Why not, or why |
|---|---|---|
| Who knows of cards | The core, with an address in each pull | Every caller would need a path's health. The transport has the links that show it. |
| Which links | One on every path | 600 hosts with 8 cards would have 14,400 each, at 2 ms a handshake. |
| | One for each peer, and stripes on demand | Right for 600 hosts. With three, the first large restore would get two cards. |
| | **64 for each lane, shared out among the peers** | Both of those ends. |
| What shows a dead path | An unanswered ping | A stopped or busy peer looks the same, and new handshakes would add to its load. |
| | A link on another path that does answer | A large fleet often has none. |
| | `TCP_USER_TIMEOUT` | It counts from the first retransmission, after 200 ms, and ends a link whose window is only shut. |
| | **Bytes that the peer's kernel has not acknowledged** | Only the path decides that. Linux may delay an acknowledgement by 40 ms, so we wait for 80. |
| After a stall | Keep the link, and let TCP's retries find the path again | Its notes would arrive seconds late. A lost packet now costs a handshake instead of a wait of 200 ms. |
| Binding to the device | Always | Where cards with different subnets share a switch, Linux answers ARP on all of them. A bound socket would miss what arrives by another. |
| | Never | On one subnet everything leaves by the first card. |
| One subnet with Linux's default ARP | Work round it | That needs raw sockets. So the owner refuses to start, and names the two sysctls. |
| With all cards dead | Fall back on `advertise` | A host's values would flood the masters' network. It is cut off instead, and its copies are made again. |
| Who names a dead card | Each reader | 600 reports of one fault, and a reader's own dead card would accuse everybody. With only two hosts, both ends are still named. |

**A wrong MTU nearly slipped through.** Such a path acknowledges every request, and the peer answers pings by its other cards. So a
piece would have waited for its whole lease, which is worse than with one card. Tests of a path now carry 9 KiB.

## What is left

- **One card was not timed against the code before.** A peer with one path is never watched, pinged or sent ballast, but the choice of a link compares more.
- No fleet with cards has had more than 41 owners, and those were transports in one process. Each peer had one link for the lane in use.
- A read that has only dead links waits about 0.1 s, once. One with another holder turns to that as before.
- The links to the masters follow the routes. If their card dies, the owner is silent, whatever other cards it has.
- Cards are taken to be equally fast. Threads and the pool's pages are not placed near a card's NUMA node.
- The addresses are read at the start. A card that gets another needs a restart.
