# Bug 1537: a repeated `namespace remove` was refused while its values were served

**Found by** a tester of the operator's tools.

**How it showed.** After a timeout, the repetition said at once that there was no such namespace. A paused owner's workers
still had its values, and no later repetition succeeded.

**The cause.** The first order had ended the name, and the tool took the root's refusal for the end of the matter.

**The fix.** That refusal is committed, so it has a version. The tool waits until every clear up to there holds, and then
succeeds. Replicas apply the order as in 0.4. The leader holds that refusal back until an owner has witnessed
its version, as it does a clear's success.

**The cost.** To remove a name that never existed now succeeds too. The tool says that there was no such namespace.

**The tests.** `test_a_repeated_removal_waits_until_no_host_serves_the_values`.
