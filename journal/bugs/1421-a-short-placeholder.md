# Bug 1421: a short placeholder spoiled another user's picture

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** One request to vLLM's endpoint for tokens gave a well-known picture too small a `length`. Whoever then asked any server about that picture got other tokens.

**The cause.** vLLM's hash of a page has an input's name and offset. Our name listed what it covered, and the length was not in the list.

**The fix.** [The name covers every field](../naming-inputs.md) but for seven that are listed as harmless. `KEY_EPOCH` is 2, since 0.4 may have saved such pages.

**The cost.** Every engine's cache starts cold.

**The test.** `test_an_image_that_takes_fewer_tokens_shares_no_page`, `test_a_field_that_a_later_release_adds_is_in_the_name`, and on whole servers `test_a_picture_that_is_given_too_few_tokens_spoils_no_other_request`.
