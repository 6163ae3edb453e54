# Bug 25: servers that rotated their keys differently shared blocks

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** A LongRoPE server with `--max-model-len auto` had the key prefix of one that was given the fitted length, and gave it wrong tokens.

**The cause.** The layer chooses its factors by `max_model_len` as it is built. vLLM lowers that field afterwards, and we read it only then. The choice
itself is a boolean, and the digest took only a layer's floats.

**The fix.** The name covers the whole configuration from before the model is loaded, as well as from after. A layer can also choose by something that is
in no key, as Llama 4 does by the generation config. So each worker adds, once at the start, every boolean that its layers keep. Integers and strings are
left out, since many only size a buffer. Mamba's and the kernels' configurations, which were in no key, are covered too.

**The tests.** tests/integrations/serving/test_settings.py on real servers, and `test_engines_whose_layers_chose_otherwise_share_nothing`. Both fail at
3b8f549.

**The cost.** A server with `auto` shares only with others that have `auto` and fitted the same length.

## The first fix parted servers that were the same

It read the booleans after the model had warmed up. By then a compiled model has noted, in `compiled` and `was_aot_compile_fn_loaded_from_disk`, whether its
host had it in the compiler's cache. So a server's first start shared nothing with its second. The tests' servers never compile, and did not show it. A real
engine on the CPU had two names, once it was helped to load from that cache, which only a GPU's build does by itself. The booleans are now read as soon as the
model is loaded. The test is `test_an_engine_that_found_its_model_compiled_shares_with_one_that_compiled_it`.

`VLLM_LOOPBACK_IP`, `VLLM_PROCESS_NAME_PREFIX` and `MOONCAKE_PREFERRED_SEGMENT`, which differ from host to host, were in the keys too, and are now left out.
