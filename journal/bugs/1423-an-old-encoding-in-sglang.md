# Bug 1423: SGLang saved an old encoder's image under new weights

**Found by** a tester of the engines, on whole servers.

**How it showed.** A server of SGLang 0.5.23 was flushed, updated, flushed, and shown a picture again. A second server, which had only ever had the new weights, then gave wrong tokens.

**The cause.** That release's flush leaves its cache of encoded images, and we take a flush to leave nothing of the old weights.

**The fix.** [Refused](../naming-inputs.md#sglang-before-10), with every multimodal model on SGLang before 1.0.

**The test.** `test_a_model_with_images_is_refused`. On later releases, `test_a_picture_that_was_seen_is_encoded_again_after_an_update`.
