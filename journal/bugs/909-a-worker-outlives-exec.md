# Bug 909: a worker that called `exec` kept its leases and its place

**Found by** a check of long-running fleets.

**How it showed.** Four reloads with views made other workers' puts fail. 290 without views locked every worker out.

**The cause.** The owner waited for the end of the process. A closed socket says nothing, since views outlive their client.

| Option | |
|---|---|
| A pipe that closes at `exec` | Not built. A forked child keeps it open, unless a handler closes it. A program that closes all its files would pass for dead, and its views would then show other values. It needs a new client. |
| Read `/proc/PID/maps` | Not built. The owner may not see that process, or be allowed to. |
| **A lock on the open file that the worker maps** | Chosen. |

**The fix.** The owner opens each lease table a second time, locks that open file, and gives it to the worker, which maps it and closes it. The kernel drops the lock with the mapping, which no fork inherits. The owner looks twice a second, and at once if it is short of places. Clients of 0.3 do all of this already. A byte in the table's padding says that there was a lock, so a successor does not take a worker that 0.3 admitted for dead.

An `exec` counts as a death, so rooms that were written in place stay out of use for 30 s. To keep them until the process ends would leave the leak for any worker that has such a slot open. A device's file can survive an `exec`, but so it can a death, in a forked child.

**What stays.** A worker that an owner of 0.3 admitted, or one without `/proc`, is watched only by its process.

**The cost.** One more descriptor in the owner for each worker.

**The tests.** test_exec.py, of which eight cases fail with 0.3's owner. The ninth shows that no living worker passes for dead. `Worker.ThatCallsExecHoldsNothing` fails without `end-at-exec`.
