# Bug 1110: a link to a mirror outlasted its authority

**Found by** [reading the sealed links' code](../review-of-sealing.md). It was in no release.

**How it showed.** A dialer shook hands, and said its Hello only once the mirror had taken an authority out of `ca.pem`. That link was never ended. So a leaked `owner` key could go on asking which values exist, and who holds them. It could read none.

**The cause.** A link ends if its `Admission` is older than the change. At its Hello, up to five seconds after the handshake, a link for questions becomes a new object, and that made itself a new admission.
Every accepted data link had the same gap, of microseconds, since its `Stream` was made before its admission.

**The fix.** The `Channel` makes the admission just before its `Stream`, and a link that is given a channel takes that one.

**The test.** `test_no_link_to_a_mirror_outlasts_an_authority_by_a_late_hello`.
