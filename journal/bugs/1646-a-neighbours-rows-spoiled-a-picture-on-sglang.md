# Bug 1646: a neighbour's rows spoiled a picture on SGLang

**Found by** a tester of the engines' fixes, on SGLang's offline `Engine`. The HTTP server of 1.0.2 refuses such requests.

**How it showed.** Two requests in a batch brought a processor's output, one with too many rows for its grid and one with too few. An ordinary picture between them was encoded from shifted pixels, and saved under its true keys. Another server then gave wrong tokens for it.

**The cause.** SGLang joins the pixels of a batch, and the model divides them by their grids. Only the requests that brought tensors were salted.

**The fix.** The plugin has each request that brings tensors encoded alone. The others still share one call. `mm_schedule.py` is now among the parts by which a build is known.

**The cost.** One more call of the encoder for each such request. Rows that do not fit can no longer cancel out between requests, so they end SGLang's scheduler as they do when they come alone.

**The test.** `test_rows_that_a_client_brings_shift_no_other_requests_picture`.
