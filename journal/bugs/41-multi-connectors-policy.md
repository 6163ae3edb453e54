# Bug 41: in a MultiConnector a failed load failed its request

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** With the documented entry inside a `MultiConnector`, a load that timed out was an HTTP 500.

**The cause.** The connector checked `kv_load_failure_policy` in its own entry. vLLM reads only the outermost, whose default is `fail`.

**The fix.** The refusals look at the whole server's configuration, and the error says where the policy must go.

**The tests.** `test_a_multi_connector_whose_failed_loads_would_fail_requests_is_refused` on a real server, and
`test_the_failure_policy_that_counts_is_the_multi_connectors`. Both fail at 3b8f549.

**The cost.** Such a server does not start until the policy is set. Nothing else was tried.
