# Bug 354: an unread disk is taken for empty

**Open.** Found by a tester. After a shutdown, both holders started once with disks that they could not open. Every value was given up, though its bytes were intact.

**The cause.** Such an owner registers without its predecessor's pool, as one with no disk does. So the masters await its copies no longer.

It could presume that it is an heir, as one whose disk hangs does. But no owner that has started is ready until every shard has had all its copies. Two disks that are broken for good would then keep a whole fleet unready, and a bad disk is to cost only hits. A cure needs readiness to leave out the copies on such disks.

The test is `test_values_outlast_one_start_with_disks_that_cannot_be_opened`.
