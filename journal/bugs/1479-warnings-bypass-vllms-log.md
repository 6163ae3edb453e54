# Bug 1479: the connector's warnings bypassed vLLM's log

**Found by** a tester who ran a fleet by the manual.

**How it showed.** "going on without poolkv" had no level, time or process, so a search for warnings missed it.

**The cause.** The modules that all engines share log to `poolkv`, and vLLM sets up only its own loggers.

**The fix.** The plugin gives that logger vLLM's handlers.

**The test.** `test_every_request_gets_the_same_tokens`
