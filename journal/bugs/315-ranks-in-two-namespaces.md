# Bug 315: a server's processes stayed in different namespaces

**Found by** reading `BlockCache._connect`.

**How it showed.** A process that started while the fleet had all 1,024 namespaces stayed in the default one for good.
vLLM's ranks connect before the warm-up, and its scheduler after it. If a namespace was removed in between, the ranks
saved where the scheduler never looked: nothing hit until a restart. Servers that started before and after the removal
shared nothing either, and a clear by a later one left the earlier ones' blocks in use.

**Fix.** Such a process asks again every five seconds, as one does that waits for an upgrade to be finished.

**Test.** `test_engines_namespaces.py`.

**Cost.** While the fleet is full, each of those processes asks the root that often, if it is busy. If the root has no
leader then, that call and the next second's miss.
