# How many shards a new fleet gets

**The question.** A new fleet gets 48 shards, for good. Ten were cheaper on one machine, but give each pair of mirrors five
times the table and the questions. One leader once [looked well there and collapsed](full-rate.md#on-separate-machines)
on separate machines. With runs, do 10 or 20 shards carry 600 hosts' rate, twice that, and a failover better than 48?
That takes five machines for the masters, 24 for mirrors, and 20 for 30 synthetic owners each.
