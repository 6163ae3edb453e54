# The tests that runs, drives and cards changed

This is a model's second reading. It had written none of the code, and read every change to an existing test, oracle,
model, harness and CI script after edbd7458. It ran none of them.

## Looser

| Test | What is no longer demanded | Meant, and documented? |
|---|---|---|
| `test_a_hidden_keeper_is_noticed_through_any_one_folder` | Any pool with a hidden keeper stopped its owner. Now only one with last copies holds it back. Its successors are stricter in that no folder need be shared. | [Yes](finding-a-left-pool.md#the-cause-and-the-roots-guard). But [two cases before `upgrade finish`](bugs/1040-a-hidden-keeper.md), which the trace caught, were open. They have since been closed. |
| `test_a_hidden_keeper_of_the_last_release_is_noticed`, and `..._though_every_folder_is_new` from 0.3 | The first no longer expects to fail. But both look for a join just after the warning, which the owner logs before it would ask the root. One that warned and then joined could pass. | They now outwait a few heartbeats. |
| `test_an_owner_whose_keeper_has_died_joins_beside_others_pools` from 0.3 | The owner joined by itself. Now the test starts a keeper for it, as its log asks. With 0.4's pools it is unchanged. | Yes, in the changelog. It is the price of 1040's fix. |
| `RoundsTest.SoDoALargeFleetsWrites` | A crowded master with 24 commands a step may have 130 rounds, where it had 70. The old bound holds for 240. | [Yes](committing-runs.md#the-pace): rounds are 8 ms apart. |
| Two of `CrowdedMaster.*`, and `LinkQueueTest.ADecisionWaits...` | A crowded link held back every write and decision. Now it does so only beyond its pace. The owner's tests keep their assertions behind `crowd_beyond_pace`, and the master's counts the burst exactly. | [Yes](committing-runs.md#the-pace). |
| The simulator's reboot of all machines | A call for `reclaim-disks` is allowed if a disk has a drive that is not in use. Disks of one drive are judged as before. | [Yes](several-drives.md#what-is-left-open). |

## As strict, or stricter

| Test | Why |
|---|---|
| `ARepairByTheWriter.*` | It loses only the `Adopt`, where it stopped every proposal, and now asserts that the repair is undecided. |
| `AnOverwrittenKeyIsWithheldUntilItSettles` | The decision must also await `SettleKey` and a mirror's confirmation. |
| `NoHolderKeepsAnOldRecordOfAKeyInDoubt` | Only its set-up changed: a granted lookup stands for the decision, which would now remove the doubt. Its assertions and its sabotage test stay. |
| `test_what_failed_to_load_is_saved_again` | It demands the same outcome, for keys with tags. |
| `cores_test` without ThreadSanitizer | Neither it nor the cores start a thread. `mirror_test` and `master_test` do, and still run there. |
| `.ci/run` and `scripts/test` | The same stages run, with what only computes first. The fuzzers have the same five seconds. |
| `mirrors.pml` | It acknowledges later, as the code does, and has a new assertion and two more rules to break. |
| The simulator's oracle | It applies runs block by block, and also fails an acknowledgement that a failover would hide. |
| The tests of 1100 and 1102 | They have lost `known_bug`, and kept their assertions. |
| `KeepsNoMoreThanItsAllowance`, `CopiesNoPageForAFrozenReader` | The first reads the renewal that is sent. The second adds a record, so that no put repacks its page. |
| `test_settings.py` | `disk` may be a list, so another setting stands in, and three bad lists are added. |

The other changes follow new signatures. No existing fault scenario has another limit, timing, workload or seed.
