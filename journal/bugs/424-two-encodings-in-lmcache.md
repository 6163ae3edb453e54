# Bug 424: LMCache servers with two encodings shared chunks

**Found by** a check of the connectors.

**How it showed.** One host's adapter had the `serde` float8_e4m3fn, and another's float8_e5m2. The second read the first's bytes as its own type, and gave wrong tokens.

**The cause.** No setting of LMCache's own server was in a key. Only the size parted two formats.

**The fix.** Keys cover every field of the adapter's and the server's configurations but for a list of harmless ones, and the encodings of the server's other adapters, from whose
chunks an engine computes on. LMCache gives a backend none of these, so `lmcache/_server.py` reads them from its callers' frames. Only one version of LMCache is accepted.
At first a configuration that was not found there was silently left out. Now a server's adapter is refused unless all are found, as one would be that is added while the server runs.

**What else was considered.** To refuse `serde` needs the same look at the callers, and would take compression and encryption from those who use them rightly.

**The cost.** LMCache's servers share only if those settings are equal.

**The test** is `test_only_adapters_with_one_encoding_share_chunks`.
