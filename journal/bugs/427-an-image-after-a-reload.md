# Bug 427: an image after a reload ended the server

**Found by** a check of the connectors.

**How it showed.** After `reload_weights`, a picture that the server had seen ended it with "Encoder cache miss".

**The cause.** A reload empties the workers' cache of encoded images, and not the scheduler's list of them. vLLM's stale pages usually hide that, and we drop those.

**The fix.** After any call that may change the weights, the scheduler frees the encodings that no request uses. A worker hears of that only with a step, so those that were just freed still count as stale.

**What stays.** An image that a running request is half way through at the reload ends vLLM, as it does without poolkv.

**The cost.** Images are encoded again after such a call.

**The tests.** `test_a_picture_that_was_seen_is_encoded_again_after_a_reload`. `test_an_image_that_the_old_weights_encoded_stays_out_of_the_pool` had lost its case of an unused encoding, and has it again.
