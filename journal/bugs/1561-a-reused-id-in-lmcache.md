# Bug 1561: a request asked for the chunks of another with the same id

**Found by** a tester's reading of the source, and shown by the test below.

**How it showed.** Two servers shared an LMCache server, and each had a request with the same id. The second's load asked for the first's chunks. In the test it fails, and costs only the hit. By reading, it would succeed while a lookup held those chunks, and give wrong tokens.

**The cause.** LMCache's server keeps the hashes of a session's tokens under the request's id, and uses them again whatever tokens come later. With `VLLM_DISABLE_REQUEST_ID_RANDOMIZATION`, a client chooses that id.

**The fix.** Each request has a session with a random name. To refuse the variable would have left ids to 32 random bits, and routers use it.

**The test.** `test_two_requests_with_one_id_each_load_their_own_chunks`
