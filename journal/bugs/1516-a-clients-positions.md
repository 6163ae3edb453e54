# Bug 1516: a client's positions spoiled a prompt of text

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** A request to SGLang's offline engine gave a picture as a processor's output, with all positions shifted by 100. Plain text with the same system prompt then got wrong tokens on another server.

**The cause.** SGLang takes those positions for the whole prompt, and the pages before the picture kept their plain hashes.

**The fix.** As for [1515](1515-a-sessions-branch.md): a request is salted unless SGLang's own processor has made all of its inputs.

**The cost.** A request with preprocessed inputs shares no prefix of text with others, in SGLang's own cache too.

**The test.** `test_positions_that_a_client_brings_are_in_the_salt`
