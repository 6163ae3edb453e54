# Drives that are lacking

**The problem.** A disk that was not the awaited one was a *stand-in*: used, but neither signed nor marked, and no stop
counted on it. That second kind of disk bred [a loss](bugs/1407-a-mount-ends-last-copies.md) and
[two hangs](bugs/1452-a-lagging-label-passes-for-an-old-copy.md). No format could change.

## An entry for the unknown drive

| Option | |
|---|---|
| The masters note that a run has used a stand-in | It needs a new command. |
| An entry that no drive ever matches | A trial of it mended the loss. But the entry outlived the return of the drive, so values that a power cut had taken were awaited for good. |
| The same, only if no named drive is lacking | It mends that hang, and lets a snapshot pass beside a missing drive. `drives.pml` shows it as `BREAK=2`. |
| An entry with the mark, which any later label satisfies | Two blank folders that were used in turn vouch for each other. Found on paper. |
| **An entry with the mark, which a label satisfies if its lineage covers that** | Chosen. |

A label already kept the marks of earlier runs while some shard was unheard. It now keeps them as long as it lists an
unknown drive. Release 0.4 reads such an entry as a lacking drive, which is safe.

## One doubt

A drive that has missed runs may have the row of a value whose end those runs heard of.

| Option | |
|---|---|
| Trust every closed drive, if the last run closed any | A run in between may have lost its power, and with it what would convict masters on a backup. |
| The same, and a run that begins unclosed and lacks a drive closes none | A drive mostly dies with a crash. The next orderly shutdown would then need an order for all the others. |
| **The list says after which run the owner has forgotten nothing** | Chosen. It is one more entry with a reserved tag, and only while a drive is lacking. |

A revocation tells of no commit. A drive that is there has its row cleared, but one that is away has not. So a run that
loses an epoch between a revocation and the next renewal promises nothing. Under load a stop or a failover may well do
that, and the drive then needs the order as before. To end that would take a commit in each revocation.
