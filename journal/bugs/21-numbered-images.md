# Bug 21: the tier gave one user the blocks of another's image

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** With prefix caching and the processor's cache both off, vLLM numbers images instead of hashing them. The first image of every server
then had one key.

**The cause.** The connector refused such a server, but the tier had no share in its refusals. The connector's keys also had the attention backend and the
device, which the tier's lacked.

**The fix.** Both now call `vllm_weights/refusals.py`, and the backend and the device are part of the name that both get from the watcher.

Two more gaps were found by reading, and closed in the same places. `VLLM_MOE_ROUTING_SIMULATION_STRATEGY` was in no key: the name now covers each variable
that is set and that vLLM's own compiler cache depends on, but for addresses, paths and timeouts. Engram's tables can be on a disk or on other engines, where
no digest sees them, and any Engram offload is refused.

**The tests.** `test_a_server_whose_chunks_it_cannot_name_is_refused` and `test_the_attention_backend_and_the_device_are_in_its_keys` in
tests/integrations/test_vllm.py, and those of the variables and of Engram in test_vllm_connector.py. They fail at 3b8f549. No model runs in them: the tier
needs a GPU for that. Latent attention, which had never run, now does in serving/test_latent.py, and needed no change. The connector's CUDA path has still never run on a GPU: only its staging has, on a CPU.

**The cost.** The tier no longer starts with prefix caching off, with a hash other than SHA-256, or with a diffusion model. Engram models start only with
their tables on the device. Servers whose `VLLM_` variables differ may share nothing. All keys are new, so a fleet starts cold.
