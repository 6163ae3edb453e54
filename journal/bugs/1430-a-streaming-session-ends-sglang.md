# Bug 1430: a streaming session ended SGLang

**Found by** a tester of the engines, on whole servers.

**How it showed.** With `--enable-streaming-session`, the second turn of any such session ended the server.

**The cause.** With a storage backend, SGLang's prefetch gives the session's virtual node to its tree, which raises.

**The fix.** The flag is refused. To skip that prefetch would have kept the server up, but nobody has shown that a session's pages are true to their hashes.

**The cost.** No streaming sessions beside poolkv.

**The test.** `test_streaming_sessions_are_refused`
