# Reading the disk tier for old values

The tier was to stay only if an independent review read it for ways in which an old value comes back.
**It stays.** No way was found while the masters keep their logs, and none to wrong or half-loaded bytes. One loss was
found, and two gaps in the rules for masters on backups: [bugs 340 to 342](bugs/340-342-what-a-disk-gives-back.md).

## What was read

Every line of `src/owner/disk/`, and of `disk/`, `reclaim/` and `copies/` in `src/owner/core/`. Their callers in reads,
lookups, audits, verification and repairs. The shard leader's grants and revocations, the root's heirs, and
`spec/disk.pml`. The transport and the simulated drive were not read.

## What was suspected

| Suspicion | Why it is safe | How we know |
|---|---|---|
| `save_again` gives a grant that nobody will revoke, since a `Forget` has crossed it, or the copy is disowned | The leader revokes to every holder, and keeps a former one as a cache until the value ends. | `AHolderThatHasDisownedAValueAndFetchedItHearsOfItsEnd`; the `Forget` by reading |
| A load ends after a revocation or a clear | Its copy has ended, or ends then, and the hint is judged afterwards. | `AHintIsDeclinedIfItsValueEndsDuringTheLoad` |
| `grant_again` grants a row that the sums did not cover | A found row takes no record, and a claimed one has no holders yet. | Reading |
| A load and a pull fill one copy | Each marks it before it asks for room, and looks for the other's mark. An ended copy joins neither. | Reading |
| A claimed row is served before its answer | Only by an id that a master has just named. It has no grant, so no hint and no local hit finds it. | Reading |
| A quorum read is served from a disk | The same. | Reading |
| A save counts on a copy that is bad | `Verify` needs whole bytes in the pool, by a load or a check, and no `Disown` under way. | Reading |
| A row outlives its confirmed revocation | The disk is then not closed, and in doubt once the masters restart. But see 341 and 342. | Process tests, below |
| `poolkv-disk` writes late, or outlives its owner | It never has the pool. After one failed exchange every later one fails. It keeps the folder's lock until its last call has ended. | Reading |

## What is left

- A `Verify` of a value that is in both tiers reads only the pool. A write that the drive has lost shows later, at a load
  or in the scrub.
- A value that is pinned while it is only on disks may stay so for a lap of the `PinKeeper`, under a minute.
- An owner whose disk opens late is no witness, though the disk is sound. Backups can then pass a roll call, and the disk
  waits for the order. The model has neither late disks nor clears, which is where 341 and 342 were.

## The three wrong answers of the earlier tier

`test_old_values.py` was run on real daemons with one rule switched off.

| Wrong answer | Without | Its test |
|---|---|---|
| A deleted value, with masters on backups | `keep-observed-commits` | fails: the backup elects |
| | `doubt-unclosed-disk`, or `doubt-old-disk` | fails: the owners wait for no order |
| The previous version, after a lost write | `check-loads` | fails, with the wrong bytes |
| Another key's bytes | `check-loads` | fails, with the wrong bytes |

The last two put the wrong bytes into the file themselves, and do not kill an owner in the middle of a write.
`test_old_disks_give_only_what_the_masters_still_name` passes without `reclaim-own-value`, since a load goes by the
record's id all the same.

## The fault harness's checker

This was read, and not run. **Every older scenario is as strict as before.**

- The new excuse for `if_absent` needs a `disks_harmed` note, which only the disks' faults write. It holds for one key,
  from a harmed owner's report of that copy until the next full repair. Two tests of the checker refuse it otherwise.
- `check_copies` takes a range of saved bytes, which is one number for an owner without a disk.
- `unlucky_machine` is unset in the older scenarios, and their audits cover the same keys.

The floor of `ailing-disks` was lowered from 95% to 50% before that scenario was added. 95% was never promised, and a
value may still be missing only if its eviction was told. But the one figure on record is 86%, so this floor would not
notice three times as many evictions. It guards against an empty run, and is no test of hits.
