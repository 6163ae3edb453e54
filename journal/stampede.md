# Why a calm stampede had become slower

**The problem.** In `poolkv-bench fanout --hosts 128`, the last reader waited nearly twice as long as at 649951d, and over 1,300 of about 7,400 pulls
failed where a few dozen or hundred had. We blamed the overload by quorum reads, and expected [the budget](retry-budget.md) to cure it. It could not: an owner makes
only 16 lookups and 16 pulls in a round. With quorum reads and hedges both switched off, 800 pulls still failed, and the wait was still half as long again.

Logging why each pull failed, and a profile of just the rounds, showed four causes.

| Cause | How it showed | What changed (`d55b6b7`) |
|---|---|---|
| A handshake costs three times as much since [the pre-shared key went](binding-links.md#the-pre-shared-key-is-gone). A relay that had not finished one within 25 ms was left for the next, which then had a handshake to do too. | 530 to 1,070 pulls timed out, and none once the links were open. | A relay gets its long timeout while its link is being opened. |
| Once the first links were open, each reader opened stripes to its relays, for later pulls that never came. | With warm links, the libraries of TLS took two fifths of all CPU time. | A stripe is opened only to a source that has lately been asked for 16 MiB. |
| Busy relays were silent for 2 ms. | With warm links, 500 to 1,300 pulls were withdrawn. | Only holders are hedged. A stopped relay costs 25 ms again. |
| Leaders were a few milliseconds late, so quorums sent readers to the holders, which turned them away. | About 400 pulls, with a hedge delay of 3 ms. | The [delay](retry-budget.md#the-hedge-delay) is 20 ms (`bf15e68`). |

These are two runs of three rounds each, on one VM with 32 cores of an EPYC of the Milan generation. The trial's hedge delay was 20 ms.

| | Last reader's wait in the median round, ms | Failed pulls |
|---|---|---|
| 649951d | 191, 168 | 141, 289 |
| All four changes, three seconds after the fleet started | 216, 215 | 1, 9 |
| All four, once the owners had [opened their links](warm-links.md) | 111, 128 | 19, 34 |
| The same, but relays are hedged (one run) | 143 | 1,297 |

**What is left** is the handshakes of a fleet that has only just started. Its 128 owners share 32 cores here, and by our estimate need 500 handshakes in each round, beside
the 850 a second with which they warm their links. That is the price of certificates on every link, which we keep. Hosts with cores of their own do theirs side by side.
`--warm-up` waits until the links are open, as they are in any fleet that has run for a few minutes.

**Wrong guess: that 10 ms would do.** One trial had 96 failed pulls, but six more runs had 735 to 2,721, and two of them had 11 and 123 short restores. By our reading of the code, a
read that had the leader's answer could join a fetch that a quorum had begun for another read, and fail with it a second time. Such a fetch now goes on with the leader's sources.
We had tried that earlier and dropped it, since it saved no failed pulls. [performance.md](performance.md#fan-out) has the final figures.
