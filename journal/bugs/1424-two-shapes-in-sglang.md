# Bug 1424: two shapes of an image shared their pages in SGLang

**Found by** a tester of the engines, on whole servers.

**How it showed.** On SGLang 0.5.23, a blank page in landscape was answered from the pages of one in portrait.

**The cause.** That release hashes the flattened pixels and not their grid, which decides the tokens' positions.

**The fix.** [Refused](../naming-inputs.md#sglang-before-10), with every multimodal model on SGLang before 1.0.

**The test.** `test_a_model_with_images_is_refused`. On later releases, `test_two_shapes_of_equal_pixels_share_no_page`, which vLLM runs too.
