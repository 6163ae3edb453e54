# Journal

One file for each key decision: the problem, every option tried with its numbers, the wrong guesses,
and the choice. [baseline](baseline.md) is where the measurements start.

| About | Entries |
|---|---|
| The protocol | [commit, then revoke](commit-then-revoke.md), [simpler than planned](simpler-than-planned.md), [a master's rejoin](rejoin.md), [origins](origins.md), [twin masters](twin-masters.md), [which disk is a master](disk-identity.md), [lost disks](lost-disks.md), [the roll call](roll-call.md), [bad copies](bad-copies.md), [quorum reads](quorum-reads.md), [the retry budget](retry-budget.md) |
| Finding bugs | [the simulator](simulator.md), [the independent check](independent-check.md), [the closing check](closing-check.md), [missed evictions](missed-evictions.md), [every call, and an operator](every-call-and-operator.md), [reading](review.md), [flaky tests](flaky-tests.md), [a shorter cycle](the-cycle.md), [fuzzers](fuzzers.md), [races](races.md), [loosened checks](loosened-checks.md), [changed tests](changed-tests.md), [the tests that the roll call replaced](recovery-tests.md), [the check of 0.4](check-of-0.4.md), [what its release had to show](release-0.4.md), [that of runs, drives and cards](check-of-runs.md), [that of the release](check-of-release-0.4.md), [trying to break durability](attacks-on-durability.md), [its changed tests](changed-tests-of-durability.md), [what has no fix](no-fix.md), [those of clients and upgrades](changed-tests-of-clients-and-upgrades.md), [those of runs, drives and cards](changed-tests-of-runs.md), [those of 0.5](changed-tests-of-0.5.md) |
| The worker's side | [a local hit](local-hit.md), [asking the owner](asking-the-owner.md), [the pool's memory](pool-memory.md), [Python](python-client.md), [the caller's memory](callers-memory.md), [trusting memory](trusting-memory.md), [streaming restores](streaming-restores.md), [one pass for each copy](one-pass.md), [writing in place](writing-in-place.md), [engines](engines.md), [vLLM's connector](vllm-connector.md), [its models](vllm-models.md), [its waits](vllm-waits.md), [copies for a GPU](gpu-copies.md), [who shares](who-shares.md), [routers and namespaces](routers.md), [naming weights](naming-weights.md), [checking them](checking-weights.md), [its review](weights-review.md), [the engines' versions](engine-versions.md), [saving after a failed load](saving-after-a-failed-load.md), [awaited calls](awaited-calls.md), [equal builds](equal-builds.md), [naming inputs](naming-inputs.md) |
| Moving bytes | [direct restores](direct-restores.md), [backlogs](backlogs.md), [long restores and crowds](long-restores.md), [waiting for cores](waiting-for-cores.md), [busy cores](busy-cores.md), [a restore's critical path](critical-path.md), [sending values](sending-values.md), [striping](striping.md), [waiting for sockets](waiting-for-sockets.md), [congestion control](congestion-control.md), [small behind large](small-behind-large.md), [slow sources](slow-sources.md), [fan-out](fan-out.md), [warm links](warm-links.md), [a calm stampede](stampede.md) |
| Full pools | [full pools, again](space.md), [a window for restores](window.md), [scattered pins](scattered-pins.md), [allocator](allocator.md), [eviction](eviction.md), [out of turn](out-of-turn.md), [large after small](large-after-small.md), [placement](placement.md), [zones](zones.md), [repair in batches](repair.md), [overload](overload.md), [one credit for saves](credit.md), [room for pins](room-for-pins.md) |
| The disk | [what it admits](disk-admission.md), [its files](disk-files.md), [what comes back](disk-restarts.md), [its tests](disk-tests.md), [its review](disk-review.md), [tails and charges](tails-and-charges.md), [former holders](former-holders.md), [stops](stops.md), [last copies](last-copies.md), [marks](disk-marks.md), [several drives](several-drives.md), [witnessed writes](witnessed-writes.md), [what those cost](cost-of-durability.md), [rows that count](rows-that-count.md), [a drive's states](drive-states.md), [lacking drives](lacking-drives.md) |
| The masters | [600 owners](control-plane.md), [many masters](many-masters.md), [a master's threads](master-threads.md), [lanes](lanes.md), [overload and stalls](masters-overload.md), [lost leases](lost-leases.md), [slow masters](slow-masters.md), [who leads](who-leads.md), [steady masters](steady-masters.md), [one leader for a small fleet](one-leader.md), [load shedding](load-shedding.md), [what Raft costs](raft-costs.md), [snapshots in place](snapshots-in-place.md), [the full rate](full-rate.md), [fewer frames and leaders](few-leaders.md), [how many shards](how-many-shards.md), [their earlier figures](earlier-scaling.md), [cheap failovers](cheap-failovers.md), [chains](chains.md), [tags](tags.md), [splitting Node and Leader](splitting-consensus.md), [the record's shape](shape-of-the-record.md), [committing runs](committing-runs.md), [55 bytes a key](table-of-runs.md) |
| Several cards | [cards for TCP](several-cards.md) |
| Sealed links | [sealing](sealing.md), [renewing TLS keys](renewing-tls-keys.md), [encrypted figures](encrypted-figures.md), [encrypted restores](encrypted-restores.md), [faster saves](faster-saves.md), [the review](review-of-sealing.md) |
| Mirrors | [the feed](mirrors.md), [their tables](mirror-tables.md), [asking them](asking-mirrors.md), [links for questions](question-links.md), [models and the simulator](checking-mirrors.md), [uses](mirror-uses.md), [measuring them](measuring-mirrors.md), [the review](review-of-mirrors.md), [the check](check-of-mirrors.md), [why saves were refused](measuring-runs.md#why-saves-were-refused) |
| The main job | [0.4 beside 0.3 and the first version](figures-of-0.4.md), [where the time goes on 600 hosts](where-the-time-goes.md), [why reads ask a master there](late-mirrors.md), [where the cores go](cpu.md), [fewer wake-ups](wake-ups.md), [saves](saves.md), [runs of blocks](runs.md), [measuring runs at 600 hosts](measuring-runs.md), [cheaper frames](cheaper-frames.md), [runs on real owners](saving-runs.md), [the peers](peers.md), [benchmarks that do not flatter](honest-benchmarks.md), [against its aims](main-job.md), [all peers at the other loads](all-peers.md), [earlier figures](earlier-figures.md) |
| Running it | [securing links](securing-links.md), [binding links](binding-links.md), [health](health.md), [rolling restart](rolling-restart.md), [keeping the pool](keeping-the-pool.md), [heirs](heirs.md), [the disk tier](disk-tier.md), [namespaces](namespaces.md), [quotas](quotas.md), [formats that roll](rolling-formats.md), [a fresh machine](fresh-machine.md), [installing, and Kubernetes](installing.md), [renewing credentials](renewing-credentials.md), [owners that are cut off](cut-off-owners.md), [machines by kernel](machines-by-kernel.md), [settings and kept pools](settings-and-kept-pools.md), [finding a pool](finding-a-left-pool.md), [old programs](old-programs.md), [only format 13](only-format-13.md), [the second CRC](second-crc-migration.md) |
| Figures of earlier commits | [the first comparison](first-comparison/README.md), [performance](performance.md), [scaling](scaling.md), [the engines](engine-figures.md), [what the fixes cost](cost-of-fixes.md) |

## The bugs

[bugs/](bugs/README.md) has a file for each. [cost-of-fixes.md](cost-of-fixes.md) and [cost-of-0.3.md](cost-of-0.3.md) sum up the
costs, and [promises.md](../tests/promises.md) says which promises the open ones break. [failing-seeds.md](failing-seeds.md) has the
untraced seeds. [The unreleased work](unreleased-work.md) tells what became of a line of work that was set aside for these fixes.
