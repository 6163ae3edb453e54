# Why reads ask a master in a real fleet

**The question.** On 600 hosts, 5 to 47% of reads [needed a master](where-the-time-goes.md). The records point to late mirrors.
Twelve owners on four crowded cores do not show it, since their master starves along with them. Which reasons count on separate
machines, and what does a longer wait for a mirror cost a restore? Sixty hosts of one core can say, with six rules side by side.
Then 600 hosts must say whether the chosen rule holds where one mirror gets 6,000 questions a second.
