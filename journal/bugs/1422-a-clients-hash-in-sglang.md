# Bug 1422: a client's hash replaced another's image in SGLang

**Found by** a tester of the engines, on whole servers.

**How it showed.** On SGLang 0.5.23, one request gave its own picture under the digest of a well-known one. Every server then answered about the well-known picture from those pages.

**The cause.** That release takes `mm_hashes` as the image's name, and the backend trusts SGLang's hash of a page. It had been accepted after tests with text alone.

**The fix.** [Refused](../naming-inputs.md#sglang-before-10), with every multimodal model on SGLang before 1.0.

**The cost.** Such a model needs SGLang 1.0, even for text, unless it takes `--language-model-only`.

**The test.** `test_a_model_with_images_is_refused`. On later releases, `test_a_clients_hash_replaces_no_other_picture`.
