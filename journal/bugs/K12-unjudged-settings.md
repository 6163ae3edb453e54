# Bug K12: whatever nobody had thought of was left out of the keys

**Found by** a reading of the documents, and a check of the connectors.

**How it showed.** Servers shared blocks though they differed in a request's `extra_args`, Llama 4's `attn_temperature_tuning`, the workers' class, or a variable that only a kernel reads, such as `SGLANG_USE_FIA_NZ`.

**The cause.** Keys covered a list of the configuration's parts, and only the variables that an engine lists.

**The fix.** Keys cover every part and free argument but for those judged harmless, and the variables that layers read. Tests fail on a name that is neither in the keys nor in tests/integrations/harmless. Only the versions that the tests run are accepted.
SGLang's second transfer for one pool also no longer hides the failure of its first.

Keys also cover the bytes of the engine's package and of its plugins' packages, since a patch leaves the version alone. A layer whose kernel takes its weights is named by all the parameters that it had then, so a scale that is written later passes for no loaded one. So too are SGLang's `w_kc` and `w_vc`, which are no parameters, and which a direct update leaves stale.

Keys now cover the libraries too: NumPy, Numba, and each installed package that the engine or a plugin imports and that imports PyTorch, but for a few that were judged harmless. Imports are read from the source, since equal servers import different modules, as when one finds its kernels compiled. Files that a library builds into its own folder do not count.

At the end of the start, the modules and classes of the engine and its libraries are searched for functions and classes from a package that none of them imports, and for a `def` that a builtin, a neighbor or a `partial` has displaced. Each is named by its instructions, its file and the numbers that it was made with. With 6,500 to 8,400 modules imported, the search found nothing in either vLLM or in SGLang.

**What stays.** No key sees a patch of data: a constant, a table, the tensor that a hook adds, or PyTorch's own table of kernels. Modules keep ranks, ports and caches in just the same way, so to name their data would part all servers. A probe's output would show most such patches, but it need not be the same twice on a GPU; it was not built. Nor was a comparison of each module's data with its source: it could judge only literals, and would take a setting that the engine assigns for a patch. Also unseen are a library's own patch that a launcher switches on, a system library, and a function that is patched after the start, since the search takes too long for each check.

**It is closed as a limit.** Whether two programs compute the same function is undecidable, and a probe sees only its own prompt. These are the largest relative distances between layers' KV, for SmolLM2-135M in bfloat16 on a CPU, in one run:

| Server | Probe of 128 tokens | Longer prompt |
|---|---|---|
| Equal, prefilled in chunks of 7 | 0.022 | |
| Equal, another attention kernel | 0.024 | |
| Another epsilon in the norms | 0.024 | |
| Long-context RoPE scaling | 0.029 | 0.23 |
| A patch that acts after token 256 | 0 | 0.21 |
| GELU for SiLU | 0.64 | |

No tolerance separates them. So [the manual](../../docs/using/sharing.md#what-the-keys-do-not-cover) states the contract, and no detector will be added. `test_only_a_namespace_parts_an_engine_whose_constant_is_patched` shows what happens.

**The cost.** Requests with different `extra_args` share no page, even in vLLM's own cache. Each worker hashes about 2 GB at its start, which took 8 s of a core, and searches for another second. Two builds of one version no longer share, nor do two versions of Transformers.

**The tests.** test_judged.py, test_code.py, test_digest.py, test_vllm_differences.py, `test_an_argument_that_a_model_may_read_is_in_the_hashes` and `test_a_variable_that_only_a_layer_reads_is_in_the_name`.
