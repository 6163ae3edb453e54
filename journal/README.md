# Journal

One file for each key decision: the problem, every option tried with its numbers, the wrong guesses,
and the choice. [baseline](baseline.md) is where the measurements start.

| About | Entries |
|---|---|
| The protocol | [commit, then revoke](commit-then-revoke.md), [simpler than planned](simpler-than-planned.md), [a master's rejoin](rejoin.md), [origins](origins.md), [twin masters](twin-masters.md), [which disk is a master](disk-identity.md), [lost disks](lost-disks.md), [bad copies](bad-copies.md), [quorum reads](quorum-reads.md), [the retry budget](retry-budget.md) |
| Finding bugs | [the simulator](simulator.md), [the independent check](independent-check.md), [missed evictions](missed-evictions.md), [every call, and an operator](every-call-and-operator.md), [reading](review.md) |
| The worker's side | [a local hit](local-hit.md), [asking the owner](asking-the-owner.md), [the pool's memory](pool-memory.md), [Python](python-client.md), [the caller's memory](callers-memory.md), [streaming restores](streaming-restores.md), [engines](engines.md), [vLLM's connector](vllm-connector.md), [naming weights](naming-weights.md), [its review](weights-review.md) |
| Moving bytes | [sending values](sending-values.md), [striping](striping.md), [waiting for sockets](waiting-for-sockets.md), [congestion control](congestion-control.md), [small behind large](small-behind-large.md), [slow sources](slow-sources.md), [fan-out](fan-out.md), [warm links](warm-links.md), [a calm stampede](stampede.md) |
| Full pools | [full pools, again](space.md), [a window for restores](window.md), [scattered pins](scattered-pins.md), [allocator](allocator.md), [eviction](eviction.md), [out of turn](out-of-turn.md), [large after small](large-after-small.md), [placement](placement.md), [overload](overload.md) |
| The masters | [600 owners](control-plane.md), [many masters](many-masters.md), [a master's threads](master-threads.md), [overload and stalls](masters-overload.md), [lost leases](lost-leases.md), [slow masters](slow-masters.md), [who leads](who-leads.md), [load shedding](load-shedding.md), [what Raft costs](raft-costs.md) |
| The main job | [where the cores go](cpu.md), [fewer wake-ups](wake-ups.md), [the peers](peers.md) |
| Running it | [securing links](securing-links.md), [binding links](binding-links.md), [health](health.md), [rolling restart](rolling-restart.md), [a fresh machine](fresh-machine.md), [installing, and Kubernetes](installing.md) |
