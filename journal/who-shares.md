# Settings that split the cache

A key covers every setting but a listed few, so that an unknown one costs hits and never gives a wrong block. A trial of servers that differed in one setting
found that harmless ones parted them with no sign. With `PYTHONHASHSEED` they even logged the same prefix, since the seed is in vLLM's hash of the request.

| Setting | Verdict | Why |
|---|---|---|
| `--logprobs-mode` and two more of the sampler's | Out | They are read after the last layer. |
| Variables of the logs and the API | Out | No model reads them. |
| `--trust-remote-code` | Out, for text | The code that it admits is in the key by its bytes. A tokenizer's file may name a processor of images, so it stays for those. |
| `--max-model-len` | Out, for seven architectures | The first guess was to drop it for all, but models read it as they like. In 0.32 and 0.36 these do not, which a test checks in the newest. LongRoPE does, and its choice is in the key. |
| `PYTHONHASHSEED` | Out, if the hashes stay in the server | The plugin has vLLM take its default seed. Routers, tiers and other connectors may compute with the operator's, so with those it stays, and is in the name. |
| `--enable-lora` | In | It wraps the layers in other code, and may choose other kernels. We cannot show that harmless. |
| `--block-size` | In | It changes how a value's bytes lie. |

To hash the tokens again ourselves would have freed us from the seed everywhere. It would also be a second copy of vLLM's rules for images, adapters and salts, and a second pass over each prompt.

## Seeing a difference

The facts were one Python expression at level DEBUG, so an operator had to restart both servers and compare two long lines by eye. A line for each fact would suit `diff`, but is hundreds of lines
at each start. Facts kept in the pool would be evicted, or pinned for ever. So each server logs a few lines of JSON, and a command compares two logs. The name is made from the same objects, so the two cannot drift apart.
