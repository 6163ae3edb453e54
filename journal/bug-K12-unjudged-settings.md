# Bug K12: whatever nobody had thought of was left out of the keys

**Found by** a reader of the documents, and a tester of the connectors.

**How it showed.** Servers shared blocks though they differed in a request's `extra_args`, Llama 4's `attn_temperature_tuning`, the workers' class, or a variable that only a kernel reads, such as `SGLANG_USE_FIA_NZ`.

**The cause.** Keys covered a list of the configuration's parts, and only the variables that an engine lists.

**The fix.** Keys cover every part and free argument but for those judged harmless, and the variables that layers read. Tests fail on a name that is neither in the keys nor in tests/integrations/harmless. Only the versions that the tests run are accepted.
SGLang's second transfer for one pool also no longer hides the failure of its first.

Keys also cover the bytes of the engine's package and of its plugins' packages, since a patch leaves the version alone. A layer whose kernel takes its weights is named by all the parameters that it had then, so a scale that is written later passes for no loaded one. So too are SGLang's `w_kc` and `w_vc`, which are no parameters, and which a direct update leaves stale.

**What stays.** No key sees a patch of a library under the engine, or one that a launcher makes in memory. To name the libraries would part servers at every update of one of some hundreds, and a patch in memory has no bytes that are the same in two processes.

**The cost.** Requests with different `extra_args` share no page, even in vLLM's own cache. Each worker hashes about 500 MB at its start. Two builds of one version no longer share.

**The tests.** test_judged.py, test_code.py, test_digest.py, test_vllm_differences.py, `test_an_argument_that_a_model_may_read_is_in_the_hashes` and `test_a_variable_that_only_a_layer_reads_is_in_the_name`.
