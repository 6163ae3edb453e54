# Bug 1517: an update left a kernel's copy that the name lacked

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** A trainer wrote new sinks into a gpt-oss in float16. The server took the new weights' name, computed with the old sinks, and spoiled a server that had only ever had the new ones.

**The cause.** The attention's backend keeps a float32 copy, made in the first step. The digest saw only layers' copies whose names began with `w_`.

**The fix.** The digest has the tensors of a layer, and of its backend, with `w`, `weight` or `sinks` as a word of their names. A vector counts by its values in float32, so the first step's conversion changes no name.

**What stays.** This is still a list of what to cover. The other way round was weighed: the engines' layers assign 200 other attributes in their forward passes, and kernels write to more in place. One that we failed to list would give a server a new name at every check, which stops engines that divide experts, and none of that can be tried without a GPU. So a copy under another name, such as a bias's or an expert's, is unseen if a write bypasses the engine's loader.

**The cost.** A copy that is first made after the warm-up renames its server once, as an unannounced write does.

**The test.** `test_it_covers_the_copy_that_an_attention_backend_makes_in_its_first_step` and `test_it_covers_a_layers_own_copies`.
