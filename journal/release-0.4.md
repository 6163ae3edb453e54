# What release 0.4 had to show

A model ran these on five cores of a busy machine, and read the changed tests. It wrote none of the release but the fix of bug 1330.

## The runs

| | At c12947f2 | At 62ccd8fa |
|---|---|---|
| `make demo` and `make wheel` in a fresh clone | Pass | Not run |
| The wheel on the main job, outside the checkout, in an empty environment | No wrong answer | Not run |
| `make test-deploy` there, with the new manual (5cf052d5). The earlier releases' builds were copied in. | 69 of 69 | Not run |
| The 26 reproductions of 0.3's bugs, unchanged | All clean but 903, whose form the manual no longer offers, and [the rest of 912](bugs/912-an-extensible-cache-changed-the-keys.md), which the known issues now list | The same, and **920**: no save failed, but their p99 was 1,051 ms against a limit of 1,000. It had been 1,294 before the fault, on crowded cores. The run was not repeated. |
| The scenarios `upgrade` and `plain-upgrade`: from b807402b under load, back, forth and finished | Hold, on seed 33001 | Hold, on seed 33002 |
| `test_main_job_in_an_upgrade.py` on chat and both traces, for a minute each with small blocks | Every byte right, and no pin lost | The same |
| 10,000 seeds of `--disks --kept-pools` from 330000000 | **[Six fail](failing-seeds.md)**. One was [a loss](bugs/1330-a-former-holder-disowns-an-unread-row.md). | Not repeated |
| An awaited restore over `restore_into`, in one run. The aim is 1.2. | Prefixes 1.14, 1.06, 1.19 and **1.23**. Lone blocks **1.39** and **1.34**. | The client is unchanged |

## What is missed

- One loss is open, until `poolkv upgrade finish`: bug 1290.
- [Bug 684](bugs/684-a-bad-disk-keeps-its-host-on.md), a stall, was to be closed and is open.
- `src/` was to grow no longer by the rules of durability. It has 76,750 lines of C++ and Go at b807402b, 80,348 with those rules (a05d4fa6), and 90,606 now.
- Two simulator seeds still fail, in which a master that owners cannot reach is elected.
- The awaited restore misses its aim, as above.
- That a new key's put costs no more commands or syncs than in 0.3 is argued and [timed](cost-of-durability.md), but no test counts them. A pinned save now waits for `state_dir`.

## The changed tests

| Test | Verdict |
|---|---|
| Those of the twelve commits up to c12947f2 | As strict. The audits' test reaches its doubt by a snapshot now, with the same demands. |
| The awaiting caller of the fault harness | As strict for bytes, order and waits. It no longer times the library's own cost for late blocks past the 32nd. |
| The simulator's former holders | A second model checked this. One that had a durable row must keep it. One that had none may disown the value, and only the run's end notices if it never does. |
| The rest, up to 62ccd8fa | As strict. The tests of 1040 and 1263 have lost their marks. |
| [Four that were looser](changed-tests-of-durability.md#the-later-changes) | Two went with the farewell. The fuzzer of the disk's index still builds no valid tail. `lost_to_a_power_cut` still reads only once the owners serve, though the fix of bug 1270 has removed the reason. |
