# Bug 1562: an input with no tokens was in no page's hash

**Found by** reading vLLM's hash, for the fix of bug 1421.

**How it showed.** Under vLLM's scheduler, plain text hit the pages of a request that also had a picture of length 0 at a page's start. A model with M-RoPE takes positions from that picture's grid. It was not tried on a whole server.

**The cause.** vLLM's hash skips an input that ends where the page begins.

**The fix.** A request shares only if each of its inputs has tokens of its own, in their order. That is the rule that already kept a video with its sound out.

**The test.** `test_an_image_with_no_tokens_shares_no_page_with_plain_text`
