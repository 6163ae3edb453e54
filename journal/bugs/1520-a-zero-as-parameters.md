# Bug 1520: a zero as a request's transfer parameters ended vLLM

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** Any client's `"vllm_xargs": {"kv_transfer_params": 0}` ended a server with LMCache.

**The cause.** A false value passes vLLM's checks, and LMCache searches it when the request ends.

**The fix.** The connector gives LMCache no parameters unless they are a dict.

**The test.** `test_parameters_that_are_no_object_end_no_server`
