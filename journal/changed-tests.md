# The tests that disks, tags and kept leases changed

Somebody who had written none of them read every test and model that lost or changed a line after 1247d19c.

| Test | What had changed | Verdict |
|---|---|---|
| `NoLeaseIsKeptAfterAnElection` | It had come to cover only a leader whose link closes. | **Looser**, and it hid [bug 360](bug-360-overwrites-wait-after-a-failover.md). It is back. |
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
