# The tests that disks, tags and kept leases changed

An independent review read every test and model that lost or changed a line after 1247d19c.

| Test | What had changed | Verdict |
|---|---|---|
| `NoLeaseIsKeptAfterAnElection` | It had come to cover only a leader whose link closes. | **Looser**, and it hid [bug 360](bugs/360-overwrites-wait-after-a-failover.md). It is back. |
| `test_a_share_of_each_chain_reaches_the_masters` | Probes and reads could add up to between 3.2 and 5.8, in place of 4.8. | **Looser**, though the old bounds were off centre. The sum has bounds as narrow as those again, around the 4.4 that both make. |
| `LoadShedderTest` | All saves went before any read, and one lap of 140 ms shed none. | Promise P6 has changed with the design, and one such lap now sheds a fifth. The new rule is checked as exactly. |
| `ALeaseThatTheWriterHasEndedIsNotRenewedByAnOldClock` | It expects no `Lapsed`, since the lease only pauses. | As strict. `AnEpochEndsOnceItsOwnerHasLongBeenSilent` has that part. |
| `AfterLateBeatsALongerStallIsBorneAndAFailureIsNot`, `test_no_leader_changes_because_of_load`, the simulator's `--quotas` | Excuses and slack have gone. | Stricter. |
| Three tests of few leaders | They went with their feature. | Nothing is left to test. |
| `test_a_request_costs_what_a_real_owners_does` | It asks for plain keys, as its real owners have. | As strict. But nothing compares the tagged load with real owners. |
| `grants.pml` | Paused and kept leases. | It has more behaviours and one more assertion. It lacks the renewals of a leader that is unsure. |
| The audit of copies, `may_displace`, and the simulator's stops and disowns | Copies on disks. | The same without disks. With them, the audit only bounds an owner's bytes. |
| The simulator's closed links | A false master may close that of a misled owner which was fenced. | The same for every other owner, and for all values. |

The rest changed only in names, keys or their set-up.

## Checks that were loosened for disks

These were changed [after they had failed](disk-tests.md). Somebody else then read each against the promises, and ran no storm.

| Change | Verdict |
|---|---|
| Storms may order `reclaim-disks` | **The test was wrong**: by G30 such a disk waits. But the new one is looser than it need be. It never asks whether the order was due, nor whether values with other copies heal without it. That is left to `disk-restarts` and `ailing-disks`, which give none, and to `NobodyWaitsForADiskWhoseValuesHaveAllBeenRepaired`. |
| The audit's saved bytes are a range | **The test was wrong**: the status gives each tier's bytes, but not their overlap. The range can hide a stray or missing copy. The count of values is still exact, every disk must be empty at the end, and the simulator compares exact bytes. |
| One owner at most gets a former fleet's disk | **It hid a real stall.** The roll call waited for owners that had returned, which the guarantees do not allow. That is [fixed](disk-tests.md#a-former-fleets-disk-at-a-roll-call). The limit has since been lifted. |
| One drain gets 60 s more | **It hides a real stall**, now a known issue too. O5 lets an owner outstay its timeout with a last copy, so no promise is broken. The excuse needs disks and a shared machine, and lasts as long as repairs wait. |
| The floor of `ailing-disks` is 50% | 95% was never promised, but **50% is too loose**: 14% went, and it passes three times that. About 75% would test something. It stays for now, since one run cannot set a floor. The evictions are a real weakness, which the note on G32 admits. |

None of the five touches a scenario without disks. Three other changes to the simulator did:

- A pool counted as kept only for the runs that had registered with it. That now needs disks.
- The oracle goes by a pool's `last_id`. A trial assertion found it equal to `id` in CI's seeds with kept pools or backups and no disks.
- The excuse for closed links, above, is **looser without disks**, and stays. It is not the tier's: seed 145 of `--backups` needs it.

## The tests that 0.3 changed

An independent review read every test, model and promise that lost or changed a line after 77d5f522, and four later changes to new tests.

| Change | Verdict |
|---|---|
| The rolling restart of three owners fell from 85% to 64% full. | **Looser.** [The reason](bugs/K3-drains-evict.md) is sound, but the evictions that K3 named remain. That case is back, and expected to fail. |
| `test_pins_spread_again_when_an_owner_is_back` stops an owner at 64.5% pinned, not 70%. | As strict, since only that still fills the others. But it shows that [bug 70](bugs/70-pins-stay-heaped.md) remains there, so that is open again. |
| Bug 70's test drains for 20 s, not 60. | As strict. It now awaits the owner's end too, which would outlast the harness's patience. Each put has one try, and the first must end while the owner runs. |
| The witness record's power cut has `hogs_cores`. | The guarantee assumes a quick sync, so the test may too. But a slow one is part of [bug 18](bugs/18-old-backups.md), and now has a test that is expected to fail. |
| `--hang-timeout` rose from 3 s to 8 s. | **Looser**, with no reason given. It is 3 s again, and passed 15 runs of 15 with eight tests on three cores. |
| The owner with an unusable disk had 60 s to stop, not 10. | **Looser.** It is 10 s again, and passed likewise. |
| `test_forks.py` gives the backups a list of only themselves. | The fix of bug 18 forbids the fork otherwise. The checks are the same. |
| `test_host_names.py` and `test_finding_masters.py` cut a link before they look for advice. | Without the cut the fleet now heals, which other tests require. |
| `recover.pml` asks for progress only with most of the listed owners. | Safety is stronger, and progress weaker. That is [bug 813](bugs/813-departed-routers-hold-a-roll-call.md). |
| The simulator allows two kinds of repair in an announced restart. | Sound. One needs a row that the drive has really lost, and the other a vacancy that an owner without its disk has left. Neither excuses a loss. |
| `store-with-lease` and `spare-slow-disks` left the simulator. | Unit tests must catch those. |
| `test_no_node_can_join_or_take_anothers_name` asks for the status until it is answered. | It compares the same incarnations, and was never about time. |

The tests of bug 354 and of encrypted links have moved to `test_unread_disks.py` and `test_encryption.py`. The rest are as strict or stricter, or follow a change that its bug's file explains.

## Tests that failed on overloaded cores

Each had failed once, with no record kept. So these are the failures that we could bring about on three cores, which need not be the first ones.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `test_pins_are_repaired_from_a_holder_behind_a_slow_link` | 3 of 12, beside 16 other fleets | A poll got `Retry` from an overloaded master, as it may. | That counts as "not yet", within the same minute. |
| `test_pins_spread_again_when_an_owner_is_back` | None of 80 with 16 at once. 9 of 72 with 24 at once, beside two runs of `hot-prefix`. | In four, a poll got no status in time, and raised `KeyError`. Four starved in their set-up, and one ran out of pytest's time. | No status counts as "not yet". |
