# Bug 924: a process's first queued call imported asyncio

**Found by** a test under load.

**How it showed.** That call took tens of milliseconds whatever its timeout, and once 1.5 s on a busy core.

**The cause.** Each queued write asked asyncio whether a loop was running. Closing a queue imported it too.

**The fix.** [No call asks](../awaited-calls.md), and a queue tells asyncio of its end only if a loop has watched it. The first put now takes 0.1 ms.

**The test.** `test_only_an_await_imports_asyncio`.
