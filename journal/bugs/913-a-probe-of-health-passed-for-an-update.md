# Bug 913: a probe of health passed for an update

**Found by** holding other stores' bug reports against the connector.

**How it showed.** vLLM 0.36's `/health_generate` sends `probe_forward` to an idle engine's workers. Any call that is not known to be harmless may have changed the weights,
so the next request waited for a check of them all.

**The fix.** It counts as an empty step, as `execute_dummy_batch` does. The test is `test_a_probe_of_health_makes_no_request_wait_for_a_check`.
