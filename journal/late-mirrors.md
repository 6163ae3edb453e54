# Why reads ask a master in a real fleet

**The question.** On 600 hosts, 5 to 47% of reads [needed a master](where-the-time-goes.md), against an aim of 1%. Twelve owners on
four crowded cores did not show it: 0.3% at most, since their master starves along with them. Which reasons count on separate machines,
and what does a longer wait for a mirror cost a restore? Sixty hosts of one core can say.

**The busiest shard's mirrors are late, because their machines are.** Nearly every `match` of `chat` ends at a block that nobody has, and a
miss needs both mirrors. Half of all values lie in one shard, so its two mirrors get a question for every restore. A reader
waits for them for 2 ms and two round trips, and then asks the leader too, which answers first.

**The rule stays.** Only a far longer wait meets the aim, and that makes the restores' p99 a third to seven tenths longer.

## The reasons, counted

[A trial build](late-mirrors.patch) counted them on 60 VMs of one core, with three masters of four cores. This is its run at 1,160 restores a second.

| Of 100 reads, a master's answer ended | | Of 100 reads, the leader was asked because | |
|---|---|---|---|
| A `match`, at a miss | 7.2 | A mirror's answer was late | 14.5 |
| A restore, at a miss | 8.6 | A mirror had been late, and had not answered since | 7.5 |
| Either, at a hit | 0.9 | A mirror abstained, or had another lineup | under 0.01 |
| A fetch into the pool, which asks the leader first | 0.2 | The reader had no lease, or the shard no mirrors | under 0.01 |

The benchmark restores a whole prompt, whatever its `match` said. So it asks for each miss twice, where an engine asks once.

In the records of 600 hosts, a fit over the hosts' counts agrees. Late questions explain all of one calm phase's 47%, and 3.8 of another's
4.7%. Reads that found no link to borrow explain 1.5% at most. In that phase of 47%, a bare UDP echo from the busiest mirror's machine took 10 ms at the
median, where the fleet's took 1.9. That machine was idle for 5% of its time, and the thread that answers ran for 9% and waited for a core for 72%.
A question costs that thread 14 µs. With a sound machine in its place, 16 to 19% of reads still needed a master.

## How long to wait

A reader kept a maximum of its mirrors' round trips, which faded by 1/256 with each answer. One slow mirror should not earn a long wait, so
most rules took the *second* slowest mirror's. Each host went through all six rules in turns of 3 s, so all saw the same machines.

Each cell has the reads by masters, and then the restores' p50, p90 and p99 in ms. Each load ran once, with 6,400 to 23,000 restores for a rule. No block was wrong.

| A mirror is late after 2 ms and | 580 restores a second | 1,160 | 2,040 |
|---|---|---|---|
| **Twice the masters' round trip** | **6.4%: 7.3, 15, 36** | **16.8%: 9.6, 20, 58** | **10.7%: 9.2, 22, 68** |
| The second slowest's, up to 10 ms | 4.9%: 7.2, 16, 31 | 11.8%: 10, 24, 67 | 7.6%: 9.0, 23, 66 |
| Up to 20 ms | 4.0%: 7.2, 16, 38 | 7.7%: 9.8, 29, 61 | 5.1%: 9.1, 25, 64 |
| Up to 50 ms | 4.4%: 7.4, 16, 38 | 6.5%: 9.9, 30, 72 | 4.5%: 9.0, 26, 62 |
| The slowest's, up to 50 ms | 1.3%: 7.2, 17, 42 | 2.8%: 10, 36, 91 | 2.3%: 9.2, 28, 71 |
| 190 ms | 0.1%: 7.2, 17, 49 | 0.3%: 10, 37, 100 | 0.3%: 9.2, 29, 91 |

In an earlier run at 2,900 restores a second, each rule had ten hosts of its own, and the two mirrors had 0 and 7% of their time left. Today's rule
gave 49% and a p50 of 20 ms. The second slowest's up to 50 ms gave 13% and 41 ms, and 190 ms gave 1.6% and 53 ms.

So the leader's answer is a gain to the reader, for as long as the masters have cores to spare. When they have none, their round trip grows, and the
wait with it. The rule with 20 ms about halves the masters' share at the same p99, and is the one to take if their load comes to matter more than the p90.

## What could meet the aim

None of these is built.

- **Spread the questions.** More pairs of mirrors for a busy shard would do, but a save must then await one of each pair.
- **Replace a slow mirror sooner.** A leader dismisses one that lags by 100 ms, and this one lagged by tens. That alone would still leave those 16 to 19%.
- **A steadier network.** A wait that only 1% outlast must be the p99 of the slower of two round trips. Here that is over ten times the median.

## Wrong guesses

- *Reads without a link to borrow are a large part,* since they turn to the pool, and so to the leader. They have up to 0.5 keys for each read, but come many
  at a time. To ask the mirrors first for them changed nothing: 0.29 reads in 100 against 0.28.
- *Mirrors abstain on keys that are being evicted, or change their lineups too often.* Together that was under 0.1 in 100 reads, in every run.
- *The wait is just too short for such a network, and a longer one is free.* The p50 does not move, which hides its cost.
