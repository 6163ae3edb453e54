# Bug 1111: a worker of 0.3 broke every plain link that it was lent

**Found by** [restoring the tests of loans between releases](../review-of-sealing.md). It was in no release.

**How it showed.** In a fleet of format 13 with plain links, each remote read by a worker of 0.3 closed a link, put its holder under suspicion, and then came through the pool. No answer was wrong.

**The cause.** A loan says in which format its link's replies are. That was the fleet's, which the worker does not speak, so it gave the link back as broken.

**The fix.** Replies have not changed since format 11, so a loan names no later one. To lend such a worker nothing would have cost it its direct reads. On sealed links it has none anyway.

**What remains.** A link that was open before `upgrade finish` gets the new format's mark with its next reply. If such a worker is the one to read that, the link breaks, once.

**The test.** `test_a_worker_of_either_release_is_lent_a_plain_link`.
