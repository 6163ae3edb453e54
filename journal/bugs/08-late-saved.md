# Bug 8: a late `Saved` published a copy that no leader knew of

**Found by** the review of 3b8f549's protocol.

**How it showed.** A host served an old value after an acknowledged overwrite, and after its delete.

**The cause.** `Saved` is a grant that the holder has not asked for. While one was held up, the holder was drained, found its copy bad and sent `Forget`,
and then fetched the value again on a quorum's answer. The old `Saved` published that copy, and the leader had taken the owner off its list.
`grants.pml` had neither message.

**The fix.** The leader keeps former holders in a list of their own, which `Forget` does not touch, and revokes the value there when it ends. It lists only those
whose epoch is open, since no other has a grant.

**The tests.** `tests/cluster/values/test_late_grants.py` fails at 3b8f549. It depends on timing to meet the case, so `FormerHolders` in `saves_test.cc` forces the
order, and catches `keep-former-holders`. It is rule 19 of `grants.pml`.

**The cost.** One entry in the leader's memory for each value that has left a running owner, until the value or the term ends, and one revocation that may be needless.
