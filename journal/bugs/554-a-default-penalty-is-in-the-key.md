# Bug 554: a default penalty kept servers apart

**Found by** a check of the connectors.

**How it showed.** A server with `presence_penalty` in its generation config found none of another's blocks.

**The cause.** The fix of K12 keys every name there that Transformers' sampler lacks. vLLM's sampler has three more.

**The fix.** `presence_penalty`, `frequency_penalty` and `skip_special_tokens` stay out of the keys too.

**The test.** `test_the_defaults_of_vllms_own_sampler_do_not_part_engines`.
