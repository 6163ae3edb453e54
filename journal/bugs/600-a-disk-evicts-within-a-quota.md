# Bug 600: a full disk evicted values within their quota first

**Found by** a check of the disk.

**How it showed.** An idle namespace had 16 MiB under a quota of 18. Reboots of the fleet with puts at once ended up to 720 of its 1,024 values, and one drain 433.

**The cause.** Between two plans an owner adds what it gains to the root's count, and takes each copy to stand for several elsewhere. The disk did that for reclaimed and
repaired copies too, which the root had counted already, so the namespace ranked as over its quota. Two more ways were found by reading: a new run's disk evicted before
it had any plan, and rows that were not yet reclaimed could not be victims, which could leave only protected ones.

**The fix.** The pool had a rule for each, and the disk now uses the same three. Only a value that was put since the last plan counts as growth. `QuotaOrder` itself
waits for its first plan. A row that is being reclaimed keeps its turn, as a busy block does, until reclaiming has stood still for 2 s.

**The tests.** tests/cluster/disk/test_order_of_victims.py and tests/unit/cores/disk_copies_test.cc.

**The cost.** With quotas, a full disk's first writes after a start wait for the plan, and for the reclaiming to reach a value that may go.
