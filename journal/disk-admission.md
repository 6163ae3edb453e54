# What a disk admits

**The problem.** At the target's rate a host saves 1,000 MiB of copies a second, and a drive that is rated for one write a day endures 85.
So a disk may take about 8% of what is saved. Before building a tier we wanted to know what that leaves of its gain, and which bytes to write.

**The model** is `poolkv-bench admission`. Memory and disk are two ideal LRUs, of 8 owners with 2 GiB and 16 GiB each, at R = 2. A budget is a share of
the bytes that the same traffic saves with no disk, earned evenly over time. Each holder keeps its own debt and decides alone. A value outlives memory only if
both have written it, since the other one's eviction ends it everywhere. A rule gives each value a rank, and an owner asks for a lower rank the deeper it is in debt.

The figures are byte hits in percent, at budgets of 8%, 25% and 100%. "Drawn" is the mean of `--seeds 30`, whose shapes nobody chose.

| | Agents | Conversations | Drawn |
|---|---|---|---|
| No disk | 57.6 | 17.5 | 62.8 |
| An ideal LRU of both | 94.7 | 38.0 | 80.4 |
| **Offered once, when it is saved** | | | |
| First come: a plain token bucket | 64.7, 88.8, 94.7 | 19.3, 23.5, 37.9 | 64.4, 69.9, 80.3 |
| A lot for each save | 65.8, 88.1, 94.7 | 19.4, 25.2, 37.9 | 65.1, 71.0, 80.2 |
| A lot for each conversation | 66.2, 89.4, 94.7 | 19.7, 25.4, 37.9 | 65.1, 71.6, 80.2 |
| Short saves first | 64.0, 88.8, 94.7 | 19.3, 23.4, 37.9 | 64.1, 69.8, 80.2 |
| Keys that were evicted and missed first | 66.9, 90.1, 94.7 | 22.3, 28.2, 37.9 | 65.8, 72.4, 80.2 |
| **Offered again at every use** | | | |
| First come | 68.5, 90.9, 94.7 | 19.8, 24.9, 37.9 | 65.1, 71.5, 80.3 |
| **Reused (read or missed) first, then a lot for each save** | **69.2, 90.8, 94.7** | **22.5, 28.9, 37.9** | **65.8, 72.7, 80.2** |
| Reused first, then a lot for each conversation | 68.8, 91.4, 94.7 | 22.4, 28.9, 37.9 | 66.1, 73.0, 80.2 |
| Reused first, without lots | 69.9, 91.8, 94.7 | 21.8, 29.3, 37.9 | 65.7, 72.8, 80.2 |
| Missed, then read, then new | 69.3, 91.2, 94.7 | 22.7, 29.0, 37.9 | 66.2, 73.0, 80.2 |
| Most used first | 70.8, 90.8, 94.7 | 22.9, 28.5, 37.9 | 66.2, 73.0, 80.2 |
| **Offered when memory is about to drop it** | | | |
| A lot for each save | 64.5, 87.9, 94.7 | 19.2, 25.3, 38.0 | 64.8, 70.2, 80.2 |
| Reused first | 64.7, 88.5, 94.7 | 21.9, 28.7, 38.0 | 65.2, 71.3, 80.2 |
| Most used first | 66.2, 89.7, 94.7 | 22.3, 28.3, 38.0 | 65.5, 71.7, 80.2 |

**Endurance decides, and the rule hardly does.** At 8% the best rule keeps a third of the gain for agents, a quarter for conversations, and a fifth for drawn traffic.
At 25% it keeps 92%, 57% and 58%. So the guide's advice is a drive for three writes a day, or more drives, and no cleverer rule.

**The choice** is "reused first", offered at every use. Its two parts gain on different traffic. At 8%, offering again gives the agents 3.8 points by itself, since it fills the gaps in a chain
and lets a holder that said no catch up. Ranking by reuse gives the conversations 2.7, where three blocks in four are used once. It needs nothing that a holder does not know already.
The rules that beat it do so by 1.6 points at most, and lose elsewhere or need more: a count of uses that both holders agree on, or a conversation's name in every put.

## Wrong guesses

- **That one lot for a conversation would matter**, since a save is of no use without the earlier ones. It gains up to 1.3 points over a lot for each save, and at most 0.6 once values are offered again.
- **That writing late is better**, since more is known by then. The hot head of a chain reaches memory's end together with its tail, in one burst that the budget cannot pay for, and a refusal is final.
- **That lots are needed to make holders agree.** They add up to 1.7 points to a plain bucket, and nothing that is sure to "reused first". The model has few saves under way, so two owners' debts move together more than in a large fleet, and the lots stay.

## How far an owner may run ahead

The table allows a sixteenth of the whole trace's budget. With a 250th, the chosen rule gives the agents 68.1 and 85.9, and the conversations 21.0 and 26.8. With a quarter, it gives 71.4 and 94.0, and 23.2 and 29.9,
though it then also writes up to a quarter more. Endurance is counted in days, so the allowance should be generous: hundreds of saves.

The model leaves out the learned retention, fragmentation, and the drive's own write amplification.
