# Bug 118: some of a request's inputs were in no hash

**Found by** a check of the connectors, by reading vLLM 0.36. Going through the rest of a request then showed the embeddings.

**How it showed.** One request came with `"kv_transfer_params": {"mrope_position_delta": -7}`, which any client may send. A plain request with the same tokens, on another host, then got wrong blocks.
So did a prompt of tokens and embeddings, after one that had a row of zeros in place of token 0, or the same bytes in another type. No fault was needed.

**The cause.** A decoder that is not shown a prompt's images is told how far they move its positions. vLLM shifts every position of the request by that delta, and hashes only the tokens. For embeddings it hashes
token 0 and the bytes of the rows, but neither their type nor the mask that says where they replace tokens.

**The fix.** A request whose delta takes effect gets a salt that no other has, as a streaming session does, since nothing names its images. A delta of 0, or one that comes with the images, changes nothing and costs no hit.
A prompt with embeddings gets a salt that covers their type and positions. Both hold for vLLM's own cache too.

**What else was read,** in vLLM 0.32 and 0.36:

| In a request | Why it needs nothing |
|---|---|
| `prefix_lm_len` in `extra_args` | vLLM refuses any connector for such a model. |
| `segment_lengths` in `extra_args`, and the prompt's length under R-SWA | vLLM turns prefix caching off for those models, so poolkv refuses them. |
| A diffusion model's `extra_args`, and `ec_transfer_params` | poolkv refuses such a model, and an encoder on another server. |
| Token types in pooling parameters | Only encoders read them, and they keep no pages. |
| Other `extra_args`, pooling parameters and sampling parameters | They choose tokens or outputs, and the tokens are hashed. |
| Other `kv_transfer_params` | They bring [another connector's pages](20-failed-load-saved.md), which are not saved. |

Hashing all of `extra_args` would guard against a later vLLM too. It was not done, since many hold a value for each request, and those would never hit again.

**The tests.** test_vllm_hashes.py, for the connector and the tier. Without the fix each case reads a wrong block. The delta has not been run on a real model, since vLLM 0.36 needs a GPU for that.

**The cost.** A request with such a delta gets no hit, even from vLLM's own cache, and leaves none. Prompts with embeddings at different positions share nothing, not even the text before those.
