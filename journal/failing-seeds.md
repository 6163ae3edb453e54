# Seeds that fail

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 23c37166 | `--disks --kept-pools`: 91005686 and 91007000, of 10,000 from 91000000 | "A restart that was announced has moved" a key. In both, an owner disowned one copy after the restarts, and repaired it at once. Bits had been flipped on a disk earlier, which may be why, but that is not traced. Nothing was lost, and no drain failed. |
| 804129f5 | `--zones --upgrade`: 121000011, of 40 from 121000000 | After a zone was stopped, the p99 of reads went from 3.9 to 12.1 ms, where three times is allowed. That was [bug 1080](bugs/1080-a-forgotten-wait.md), which is fixed. |
| 20c0ef69 | `--disks --kept-pools`: 133002516, of 3,025 from 133000000 | "Long after healing, o2 is not ready", 40 s after the first faults ended. The fleet was right, and the simulated operator was wrong. A pin had moved from o2 to an owner without a disk, and o2's next run found its disk unusable. That disk had the pin's second durable row, and no other could take it, so o2 awaited it, [as it should](../spec/owners.md#former-holders). The guide says to restart such an owner. The simulated operator now does so in this one further case: a pin, a former holder, and fewer than R machines with disks. |
| c12947f2 | `--disks --kept-pools`: six of 10,000 from 330000000 | 330007436 was [a loss](bugs/1330-a-former-holder-disowns-an-unread-row.md), which is fixed. In 330000000 the oracle was wrong: a former holder that never had a row disowned a value that fell back to it. In 330001124 a simulated worker had not noticed its owner's restart, so its call was never sent. 330009097 passes with the mend of that. |
| c12947f2 | The other two of those, 330000111 and 330006846, which **still fail** | "m0 leads, out of reach". In the first, both requests for votes of a handover were sent and never arrived, probably because the simulator reorders frames and a master drops one that is overtaken. The master that owners cannot reach then won the election, since a campaign does not look at reach. The second has the same shape, and is not traced. Nothing was lost. |
