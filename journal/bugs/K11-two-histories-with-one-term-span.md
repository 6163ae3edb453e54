# Bug K11: two histories had one term span

**Found by** the simulator, in [the closing check](../closing-check.md#the-simulator). The seed passed later only because
timings had changed. `poolkv-sim --backups --seed 10044530` still fails at 98d45097, and was traced there.

**How it showed.** A stopped master's backup elected itself in term 3, as its true disk had. Shard 3 applied:

| Index | True side | False side |
|---|---|---|
| 18 | Empty | Empty |
| 19 | 25 bytes, with the CRC e2224345 | The same |
| Later | Entries up to 147 | Others, up to 23 |

When they met, the false replica took the true snapshot, and soon led.

**Cause.** A term span is known by its term and its first proposal. But leaders with one state often begin with the same
housekeeping. The shorter span then passes for the beginning of the longer. By reading, owners are misled likewise: a
false log bears their word out once it is long enough.

**Fix.** A leader's first proposal begins with a random `Salt`. A checksum over all entries would not do, since only
their last one is kept, and a shorter span cannot be held against that. An entry of its own at each election would make an
idle group's sound backup look old.

**Cost.** Nine bytes a term. It needs format 12, so the bug remains until `poolkv upgrade finish`.

**Tests.** The simulator's `--backups`, which fails without `salt-term-spans`.

## The simulator was blind (K44), and too obliging (K40)

It had checked R12 by the masters' own term spans. Now it follows each replica's [lineage](../../tests/sim/lineage.h) on
both sides of a fork, and checks every snapshot that is taken in.

It also ordered `reclaim-disks` whenever an owner asked. Now it does only if half of some group's voters have restarted
since that disk's label was written. The storms do only once half of the masters have restarted. Any other wait fails the run.

## A command ahead of its format's roster

A reader saw that a shard's leader raised its proposals' format, and added the roster that says so, under two holds of
the lock. Another thread's command could get between them. That was never seen to happen. They are one step now.
