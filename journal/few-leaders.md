# Fewer frames for a large fleet

Fewer leaders were removed again once [tags](tags.md#at-the-full-rate) did better. They are in 484fdd77. The other three changes stay.

**The problem.** At 600 hosts' rate, five masters on one machine [refused up to half of the saves](full-rate.md), and a lookup's p99 was 150 to 500 ms. An early trial had refused none, at 3 or 4 ms.

**Why that trial looked better.** It had one leader, and its owners sent a request's lookups and writes in one frame. The benchmark has since come to commit each block by itself, as real owners do, which made up to eight frames of a save.
A profile is flat apart from frames. One costs its sender 8 to 13 µs in the kernel and its reader 3 or 4, and TLS takes 6 or 7 more on each side for a frame and its answer. So no local change could win much.

## The choice

1. **Writes ride with lookups** while their master says that it is crowded. A quiet fleet's go at once.
2. **A link thread says that a value is ending.** It used to abstain for a key that had just been evicted, so the chain took a second round trip, through the writer, and hurried the holders too.
3. **Only as many masters lead as are needed.** A chain asks nearly every leader, so another leader takes no frame from the others. It only shares the work for each key.
4. **A crowded master's rounds are 16 ms apart**, and each link thread has a writer.

## What each gains by itself

`poolkv-bench control --owners 600 --masters 5`, with 2 million keys for 4 s, on a quiet VM with 32 cores. It is one build with a switch for each row, and the switches were not kept. Waits are p50 and p99, in ms, for every run.

| | Saves refused | A lookup | A save | Frames in, thousands | The masters' cores: links, writers, consensus |
|---|---|---|---|---|---|
| None of them | 8% | 73, 219 | 162, 488 | 373 | 11.1, 5.1, 1.6 |
| **All, with two leaders** | none | 2.5, 21; 1.8, 16; 1.7, 14 | 53, 118; 47, 94; 48, 87 | 117 | 7.9, 5.7, 1.5 |
| But writes go at once | none | 8.0, 72 | 51, 126 | 396 | 8.8, 5.5, 1.5 |
| But link threads abstain | 0.3% | 10, 44 | 68, 254 | 150 | 9.0, 5.7, 1.5 |
| But rounds of 8 ms | none | 2.8, 20 | 63, 153 | 119 | 8.0, 5.8, 1.9 |
| But five leaders | 6%; 1% | 16, 89; 14, 77 | 125, 379; 81, 314 | 238 | 10.4, 5.4, 1.6 |
| But one leader | 33% | 10, 230 | 284, 471 | 110 | 9.3, 4.5, 1.0 |
| And crowded link threads neither poll nor give way (kept) | none | 1.9, 14; 2.1, 16 | 47, 83; 48, 87 | 117 | 7.2, 5.6, 1.5 |

These had two writers on each master, which were 90% busy on two leaders and full on one. With 17 million keys one run of two refused 7% of the saves. So there are now four.

**Of no use:** writers that never take a running thread's core (p99 14), huge pages for the benchmark's owners (14), and seven link threads in place of four (16).
A whole series before this one was void, since the VM's host took 5 to 12 of its cores. Every variant then refused a quarter to four fifths of the saves, with two leaders too.

**What it costs.** A save on a crowded master waits for two rides and a longer round, even where the master had time to spare. A leader's failure stops half of the shards and not a fifth.
A fleet that grows past 200 owners moves three fifths of its shards once. For about a tenth of a second after a value has ended, a `match` counts its key as an unsettled stop and not as a miss.

**Two later VMs did much worse.** With the final code and no stolen time, [3 to 30% of the saves were refused](full-rate.md#with-fewer-frames-and-leaders), at a p99 of 120 to 280 ms, and the masters took two more cores.
We have not found whether that is the VM or a later change. Beyond what they can carry, two leaders also refuse lookups sooner than five did.

## An overload that kept itself going

An owner judged whether a master was late, and whether to gather frames, by the median master's round trip. With two leaders of five that is an idle master's. So once the leaders were behind, every chain was late,
went to a quorum, and made them later. Now only leaders count. These are one run each, of 200 owners on 8 cores of a busy VM, at 0.6, 1.1 and 0.6 times their rate:

| | Saves refused, thousands a second | A lookup's p99, ms |
|---|---|---|
| Five leaders | 0, 7, 0 | 84, 276, 59 |
| Two, judged by all masters | 0, 20, 9 | 9, 202, 284 |
| **Two, judged by each other** | 0, 0, 0 | 7, 109, 15 |

## On separate machines

**The question.** One leader had looked well on one machine, and collapsed on separate ones. Now that writes ride with lookups, do two or three leaders of 8 cores carry 600 owners' full rate there
as well as five do? That takes five machines for the masters, and twenty of 2 cores for 30 owners each. It took 8 core-hours.

Each row is one run of 10 to 15 s, with the range of the two or three owners' machines that we read. The network is tunnelled, and a bare round trip took 4 to 18 ms at p50.

| Owners, leaders | Saves refused | A lookup's p50; p99, ms | Leases lost on a machine | Most cores stolen from a leader |
|---|---|---|---|---|
| 600, five | 8% | 60–72; 552–1,724 | 600–680, by one election | 1.8 |
| 600, five, rounds of 16 ms | 3–4% | 128–206; 1,934–2,357 | 1,316–2,490 | 2.2 |
| 600, three | 22–24% | 44–54; 446–782 | 0–48 | 0.7 |
| 600, two | 60% | 56–60; 280–362 | 0 | 1.8 |
| 240, five | 9% | 84–98; 1,103–1,623 | 126–140 | 5.4 |
| 240, two | 23% | 225–241; 1,850–3,280 | 484–783 | 4.8 |

**They do not**, as far as such machines can tell. So masters with fewer than 16 cores all lead, as before. We had no larger separate machines, so **few leaders have been shown to gain only on one machine.**
