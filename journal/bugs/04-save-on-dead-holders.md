# Bug 4: a save was acknowledged on dead holders

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** For 1.5 s after a holder's death, `save` and `if_absent` succeeded from the record alone. One more failure
then lost the value. With both holders dead, a put's two fresh copies were thrown away, and the key was gone.

**The cause.** Three places took "no holder is known to be silent" for "the value has its copies": the client's probe, the owner's
look while writes queue, and the shard, whose answer its table of decided writes could also repeat much later.

**The fix.** None of them acknowledges any more. Only the owner's `Verifier` does, once every holder has read its copy during the
call ([protocol.md](../../spec/protocol.md#puts-that-find-a-value)). The shard's answer is now `KeyTaken`, and has no effect, so a put
that is then refused has pinned nothing. The pin is a write of its own, which names the verified value.

One other cure was weighed and not built: to let every save write R fresh copies. It would revoke a hot prefix on every host at each save,
and does nothing for a value with other bytes, which must stay.

**The tests.** `tests/cluster/values/test_saves.py` (all its cases fail at 3b8f549), `tests/unit/cores/saves_test.cc` and `spec/save.pml`.
The simulator counts the machines with a good copy at each acknowledgement, and catches `ask-holders`. The fault harness notes the
holders of a sample of acknowledged writes, and rejects one that was dead throughout the call.

**What the first fix missed.** A save's probe may be answered by a quorum, whose voters had to agree only on the value. One that had missed a repair
could then name the holders, so that a former one was verified in place of a dead one, or a get [pulled from a fenced one](10-fence-told-too-soon.md). They must now agree on the holders
too, so a get may wait for the leader while a repair of its key is being applied. This was found by reading, and `AVoterThatHasMissedARepairDoesNotNameTheHolders` failed before.

**The cost.** Medians in each of two runs, with 4 owners and R = 2 over loopback, on a machine busy with other work:

| `save` of | Before | After |
|---|---|---|
| One block of 4 KiB that is there | 0.10, 0.11 ms | 0.26, 0.32 ms |
| One of 1 MiB that is there | 0.11, 0.10 ms | 0.40, 0.41 ms |
| 64 of 1 MiB that are there | 0.25, 0.27 ms | 5.6, 5.3 ms |
| 64 of 1 MiB that are new | 19, 17 ms | 17, 18 ms |
| Blocks whose holder has just been killed | wrongly at once | 2.1 s, or 3.6 s if they are pinned |

A save of what is there is refused while its host cannot reach a holder that the masters can. An `if_absent` put with `pin`, or from a slot,
that finds a value takes a lookup and a verification more, and a second commit if it adds the pin. There are new messages (`Verify`, `Verified`,
`Pin`), so the wire, the masters' disks and the workers' protocol have new versions.
