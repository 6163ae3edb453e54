# Bug 420: a put after a removal is refused

A tester of the masters found such puts "timed out" at once. The owner still had the removed id, which the shard refuses.
It is open. Repeating every such put also delayed the prompt refusal by a shard that has not heard of the upgrade. **Test:** `test_removed_namespaces.py`.
