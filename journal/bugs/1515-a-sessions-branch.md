# Bug 1515: a session's branch spoiled another's chat

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** On SGLang 1.0.2, a session went back to before its second picture, and went on with text. Another session with the first picture and that text, on another server, got wrong tokens.

**The cause.** SGLang drops the picture and keeps its positions, which the new text then gets. A page's hash has no positions.

**The fix.** A session's turn that has inputs is salted with [every other field of them](../naming-inputs.md#sglangs-positions). Positions count by their jumps, so a turn that adds text still hits the one before.

**The cost.** Such a turn shares with other sessions' turns, and no longer with a request that only has a `session_id`.

**The test.** `test_a_session_that_cuts_off_a_picture_spoils_no_other` and `test_a_sessions_turn_hits_the_one_before`.
