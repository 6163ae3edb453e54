# Fuzzers that meet a fleet at work

**The problem.** The fuzzers for messages fed two owners with one tiny value. Nothing was ever evicted or repaired, no get
needed a fetch, and the rig's consensus ignored `reset` and `recover`, where [bug 49](bugs/49-forged-reset.md) lay.
They also make a fleet for each input, and so try only about 50 a second. libFuzzer lengthens its inputs by the count of
runs, so those of CI's five seconds were no longer than four bytes.

## What changed

- `BusyFleet` has three owners whose pools start nearly full. Between two hostile messages the input may put, get and erase,
  restart, drain or remove an owner, spoil a copy, or fail a pull.
- `orders` is new. It has three masters with real consensus on disks in memory, which the input wipes and restarts. Random bytes would
  never match what a master has seen, so it takes the order that the tool would give and forges a field or a few bytes. At the end
  every master restarts, and no group may have been reset unless a disk was lost.
- These five begin with inputs of up to 400 bytes.

| Reached in five seconds from an empty corpus, by `-print_coverage=1` | Before | Now |
|---|---|---|
| `Evictor::on_gone`, `Repairs::on_repair` | not by `from_worker` or `to_master` | by both, and by `from_peer` and `from_master` |
| `Evictor::on_moved` | by neither | by both |

A corpus of `orders` reaches `Inquest::is_lost`, `Replica::start_from` and `FleetState::change_masters`. It can fail, too. Without the checks of a reset's
fields, a master crashed after 615 random inputs. Without the inquest, a healthy group was reset after 47.

## What they found

No crash, and no failure to serve: in ten minutes of each under the sanitizers, and without them in 45,000 to 228,000 random inputs for each.
Three findings were the rig's own:

- It let a worker in before its owner had registered. A delete then named no writer, and the master closed the link. A daemon admits nobody until then.
- It took the late answer to an erase for that of the next call.
- Its moves took no time, and one block then moved to and fro for ever. The compactor empties a window that also needs an eviction,
  and its next search may fill that window again. That does happen in a daemon, but only until the eviction comes or is overdue, 80 ms later.
  It wastes copying and changes no answer, so it stays. The rig's moves now let time pass.
