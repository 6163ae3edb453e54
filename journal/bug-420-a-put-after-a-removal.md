# Bug 420: a put after a removal is refused

A tester of the masters found such puts "timed out" at once. The owner still had the removed id, which the shard refuses.
It now repeats the put under the worker's present id, every 150 ms until the timeout. **Test:** `test_removed_namespaces.py`.
