# The check of release 0.4

[The second checker](independent-check.md) was run by one who wrote none of this release. **It found no wrong answer, and no loss beyond what its scenarios allow. One run of 50 broke its limit on a stop.**

## The method

Real masters, owners and workers run under load while faults strike. The workers record what they sent and got, and the record is held against the promises. Each run had 45 s of faults on three cores of a busy machine
(four for the further runs), with keepers, disks on ext4 and encrypted links. The programs were built with `-O1`, and upgrades began at b807402b. Five seeds in a row cover every write limit.

No rule or limit was changed. The checker's copy differs in these:

- Its queues that lend buffers are polled.
- Each worker has a tenth thread, for awaited calls. It scribbles on a put's buffers as soon as the call is made, cancels three calls in ten, and compares copies again after later calls.
- Its operator repeats a refused removal of a running owner with `--force`, which may still lose nothing. No run needed that.
- `careless-removals` takes most owners down with their values, and removes each without `--force`. `blackouts-amid-drains` cuts all power while pins move.

## The verdicts

| Scenario | Held at 519fa042, seeds 31001 to 31005 | Held at 804129f5, seeds 32001 to 32005 |
|---|---|---|
| `shutdowns` | 5 | 5 |
| `blackouts` | 5 | 5 |
| `bad-drives` | 5 | **4**: not 32005 |
| `drains` | 5 | 5 |
| `upgrade-to-everything` | 5 | 5 |

The first 25 had 2,904,684 reads, 758,590 acknowledged writes and 537 faults. At 519fa042, `careless-removals` held on seed 31101, and `churn`, `everything`, `backups` and `blackouts-amid-drains` on 31201. No run was repeated.

The new scenarios can fail. Without `guard-removals`, the first lost 1,966 values (31301). Without `retain-formers`, the second lost a pin that had moved 0.3 s before the power cut (31302).

## The stop that did not end

In `bad-drives` 32005, an owner's disk failed, and it got SIGTERM. Within a second, three other disks were damaged. The owner still ran after 120 s, and logged that it stayed for 32 values, and at last for one.

That one was an unpinned block whose other copy had been found bad. It was repaired under a second after the owner had been killed and started with its disk mounted again. So the failed disk had its last good copy,
and [an owner stays for that](../docs/operating/changes.md#stop-an-owner). The checker's operator mends a disk only after the stop, so each waited for the other. The count fell as the load evicted values.

We take the checker's expectation to be wrong here, but left it as it is, so the violation stands and can recur. As strict a replacement would mend the disk of an owner that says that it stays, and then demand the stop.
The stay did not save that copy, which was on the disk anyway, and the log advises masters and room, which would not have helped. Whether 0.3 stays too was not tried.

In 32004 an owner with a failed disk stayed for 45 s. In 31002 a recovery took 56 s, where no other took ten. Its record was not kept, and the minute for which a disk counts as `failing` is only a guess.

## The promises

| [Promise](../tests/promises.md) | The checker's rule |
|---|---|
| R copies; exact bytes; linearizable keys and clears | *copies*, *holders*, *serves*; *bytes*; *order* |
| Bytes in use stay; no write is silently dropped; timeouts | *held*; *refused*, *errors*; *timeouts* |
| A master catches up first | *order* and *advice*, under old, empty and damaged disks |
| A value ends only as told, and no pin is evicted | *endings*, *events*, *if-absent* |
| Everything resumes, and nothing leaks | *resumes*, *unaided*, *leaks* |
| New: awaited calls borrow nothing (Y3) | *bytes* and *held*, for one way of cancelling |
| New: moving values outlast a power cut (M1) | *endings*, for pins alone |
| New: no removal ends a last copy (M43) | *endings*, but not for `--fresh` |
| New: an owner with a sound disk stops by itself (G31) | *timeouts*, but not after the masters |

**It does not cover** the limit of pins (M44), witnessed writes (R13), cut-off owners' repairs (G50), shared kernels (G51), changed settings (G25), `erase-disks` (G35), `exec` (C8), renewed credentials (S6),
values from before format 12, the refusal of old programs, engines or Kubernetes. Blackouts excuse every unpinned loss, and under the lowest write limit every loss.

## After the last fixes

At a05d4fa6, the five scenarios held in all 25 runs, on seeds 5429170 to 5429174. So did 10,000 simulator seeds of
`--disks --kept-pools` from 140000000. Neither covers [bug 997](bugs/997-a-farewell-outlasts-the-masters-absence.md), and
[the seeds that failed earlier](failing-seeds.md) remain untraced.
