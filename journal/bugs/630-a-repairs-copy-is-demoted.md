# Bug 630: a repair's copy was demoted while its adoption was under way

**Found by** a check of the owners, by reading, and then shown on the cores.

**Cause.** A put is answered only once the value before it is served nowhere. Meanwhile a drain can order the writer,
which is no holder, to take a copy. The answer then made that copy a mere cache, which a kept pool leaves out. If the
owner crashed as its `Adopt` was committed, the record named a pool that lacked the value.

**Fix.** A put leaves a copy alone that a repair has offered, and a repair makes its copy pending when it offers it.

**Test.** `ARepairByTheWriter.StaysInTheKeptPoolThoughItsPutIsAnsweredMeanwhile`. It was not shown on real processes.
