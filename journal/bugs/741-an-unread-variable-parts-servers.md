# Bug 741: a variable that nothing reads parted equal servers

**Found by** work on K12, from a lead about [the fix of 663](663-a-plugins-own-switch.md), which caused it.

**How it showed.** Engines with different values of a variable such as `VLLM_OWN_POD_NAME` shared nothing. Those that Kubernetes sets for a service were already left out.

**The cause.** Any unknown variable with the engine's prefix was taken for a plugin's switch.

**The fix.** It counts only if its name, or a prefix such as `VLLM_OWN_`, occurs in the engine, a plugin, a library or any loaded module.

**The cost.** A search of about 3 s for each such variable, at the start. A name that is put together from the bare prefix is missed, unless it switches a patch on.

**The tests.** `test_a_variable_that_nothing_reads_does_not_part_engines` and `test_a_variable_that_only_a_layer_reads_is_in_the_name`.
