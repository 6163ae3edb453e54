# Journal

One file for each key decision: the problem, every option tried with its numbers, the wrong guesses,
and the choice. [baseline](baseline.md) is where the measurements start.

| About | Entries |
|---|---|
| The protocol | [commit, then revoke](commit-then-revoke.md), [simpler than planned](simpler-than-planned.md), [a master's rejoin](rejoin.md), [origins](origins.md), [twin masters](twin-masters.md), [which disk is a master](disk-identity.md), [lost disks](lost-disks.md), [the roll call](roll-call.md), [bad copies](bad-copies.md), [quorum reads](quorum-reads.md), [the retry budget](retry-budget.md) |
| Finding bugs | [the simulator](simulator.md), [the independent check](independent-check.md), [the closing check](closing-check.md), [missed evictions](missed-evictions.md), [every call, and an operator](every-call-and-operator.md), [reading](review.md), [flaky tests](flaky-tests.md), [a shorter cycle](the-cycle.md), [fuzzers](fuzzers.md), [races](races.md), [loosened checks](loosened-checks.md), [changed tests](changed-tests.md), [the tests that the roll call replaced](recovery-tests.md) |
| The worker's side | [a local hit](local-hit.md), [asking the owner](asking-the-owner.md), [the pool's memory](pool-memory.md), [Python](python-client.md), [the caller's memory](callers-memory.md), [trusting memory](trusting-memory.md), [streaming restores](streaming-restores.md), [one pass for each copy](one-pass.md), [writing in place](writing-in-place.md), [engines](engines.md), [vLLM's connector](vllm-connector.md), [its models](vllm-models.md), [its waits](vllm-waits.md), [copies for a GPU](gpu-copies.md), [who shares](who-shares.md), [routers and namespaces](routers.md), [naming weights](naming-weights.md), [checking them](checking-weights.md), [its review](weights-review.md), [the engines' versions](engine-versions.md), [saving after a failed load](saving-after-a-failed-load.md) |
| Moving bytes | [direct restores](direct-restores.md), [backlogs](backlogs.md), [long restores and crowds](long-restores.md), [waiting for cores](waiting-for-cores.md), [a restore's critical path](critical-path.md), [sending values](sending-values.md), [striping](striping.md), [waiting for sockets](waiting-for-sockets.md), [congestion control](congestion-control.md), [small behind large](small-behind-large.md), [slow sources](slow-sources.md), [fan-out](fan-out.md), [warm links](warm-links.md), [a calm stampede](stampede.md) |
| Full pools | [full pools, again](space.md), [a window for restores](window.md), [scattered pins](scattered-pins.md), [allocator](allocator.md), [eviction](eviction.md), [out of turn](out-of-turn.md), [large after small](large-after-small.md), [placement](placement.md), [zones](zones.md), [repair in batches](repair.md), [overload](overload.md), [one credit for saves](credit.md) |
| The disk | [what it admits](disk-admission.md), [its files](disk-files.md), [what comes back](disk-restarts.md), [its tests](disk-tests.md), [its review](disk-review.md) |
| The masters | [600 owners](control-plane.md), [many masters](many-masters.md), [a master's threads](master-threads.md), [lanes](lanes.md), [overload and stalls](masters-overload.md), [lost leases](lost-leases.md), [slow masters](slow-masters.md), [who leads](who-leads.md), [steady masters](steady-masters.md), [one leader for a small fleet](one-leader.md), [load shedding](load-shedding.md), [what Raft costs](raft-costs.md), [snapshots in place](snapshots-in-place.md), [the full rate](full-rate.md), [fewer frames and leaders](few-leaders.md), [their earlier figures](earlier-scaling.md), [cheap failovers](cheap-failovers.md), [chains](chains.md), [tags](tags.md), [splitting Node and Leader](splitting-consensus.md) |
| The main job | [where the cores go](cpu.md), [fewer wake-ups](wake-ups.md), [saves](saves.md), [runs of blocks](runs.md), [the peers](peers.md), [benchmarks that do not flatter](honest-benchmarks.md), [against its aims](main-job.md), [all peers at the other loads](all-peers.md), [earlier figures](earlier-figures.md) |
| Running it | [securing links](securing-links.md), [binding links](binding-links.md), [health](health.md), [rolling restart](rolling-restart.md), [keeping the pool](keeping-the-pool.md), [heirs](heirs.md), [the disk tier](disk-tier.md), [namespaces](namespaces.md), [quotas](quotas.md), [formats that roll](rolling-formats.md), [a fresh machine](fresh-machine.md), [installing, and Kubernetes](installing.md) |
| Figures of earlier commits | [the first comparison](first-comparison/README.md), [performance](performance.md), [scaling](scaling.md), [the engines](engine-figures.md), [what the fixes cost](cost-of-fixes.md) |

## The bugs

One file for each: who found it, how it showed, its cause, the fix, its tests and its cost. Those without a number were found along the way.
[cost-of-fixes.md](cost-of-fixes.md) and [cost-of-0.3.md](cost-of-0.3.md) sum up the costs, and [promises.md](../tests/promises.md) says which promises the open
ones break. [failing-seeds.md](failing-seeds.md) has the untraced seeds. [The unreleased work](unreleased-work.md) tells what became of a line of work that was set aside for these fixes.

| Kind | Entries |
|---|---|
| Lost values | [335: a slow disk taken for hung](bug-335-a-slow-disk-taken-for-hung.md), [1: an owner joins a stray fleet](bug-01-owner-joins-a-stray-fleet.md), [2: an upgrade loses values](bug-02-upgrade-loses-values.md), [57: all owners stop at once](bug-57-all-owners-stop-at-once.md), [64: an answer for no copy](bug-64-an-answer-for-no-copy.md), [81: an owner's own undecided put](bug-81-own-undecided-put.md), [3: `wait` passes on a dead owner](bug-03-wait-passes-on-a-dead-owner.md), [4: a save on dead holders](bug-04-save-on-dead-holders.md), [5: a save on a bad copy](bug-05-save-on-a-bad-copy.md), [6: `if_absent` overwrites a pin](bug-06-if-absent-overwrites.md), [7: a frozen roster](bug-07-frozen-roster.md), [9: copies for an unheard shard](bug-09-copies-for-an-unheard-shard.md), [103: a drain ends too soon](bug-103-drain-ends-too-soon.md), [108: a former holder's word](bug-108-former-holders-word.md), [163: a bad copy's word](bug-163-a-bad-copys-word.md), [141: the status says to wipe a voter](bug-141-status-says-to-wipe-a-voter.md), [145: a removed master votes again](bug-145-a-removed-master-votes-again.md) |
| The masters' disks and members | [11: a swallowed write error](bug-11-swallowed-write-error.md), [12: cached pages believed](bug-12-cached-pages-believed.md), [13: a succession weakens a group](bug-13-succession-weakens.md), [14: a removed voter counts](bug-14-removed-voter-counts.md), [15: an empty disk gives a voter up](bug-15-empty-disk-gives-up.md), [16: three masters of seven](bug-16-three-of-seven.md), [17: advice from stale masters](bug-17-advice-from-stale-masters.md), [18: old backups](bug-18-old-backups.md) (**open**), [125: `recover` waits for a former host](bug-125-recover-waits-for-a-former-host.md), [19: `recover` refused](bug-19-recover-refused.md), [60: every voter restored](bug-60-every-voter-restored.md), [61: a false root](bug-61-false-root.md), [62: an owner of a backup](bug-62-owner-of-a-backup.md), [66: idle groups serve on backups](bug-66-idle-groups-on-backups.md), [67: the backups' terms](bug-67-terms-of-backups.md), [83: a right disk's last entry](bug-83-last-entry-overwritten.md), [84: one backup stops the rest](bug-84-one-backup-stops-the-rest.md), [115: a right disk that lags](bug-115-a-right-disk-that-lags.md), [126: only empty entries differ](bug-126-only-empty-entries-differ.md), [85: the first right disk](bug-85-first-right-disk.md), [94: a backup that lacks nothing](bug-94-backup-that-lacks-nothing.md), [95: forgotten reigns](bug-95-forgotten-reigns.md), [a reset reuses incarnations](bug-reset-reuses-incarnations.md), [a read error taken for damage](bug-read-error-taken-for-damage.md), [113: founders' addresses](bug-113-founders-addresses.md), [76: only master moves](bug-76-only-master-moves.md), [90: advice from a former master](bug-90-shard-stays-leaderless.md), [92: an objection to a former master](bug-92-objection-to-a-sound-master.md), [111: restarts fill the disk](bug-111-restarts-fill-the-disk.md), [183 to 185: the roll call waits](bugs-183-185-the-roll-call-waits.md), [187 and 188: a floor outlives its log](bugs-187-188-a-floor-outlives-its-log.md), [211: a retired disk leaves too soon](bug-211-a-retired-disk-leaves-too-soon.md) |
| Stale or wrong bytes | [8: a late `Saved`](bug-08-late-saved.md), [10: a fence told too soon](bug-10-fence-told-too-soon.md), [27: stray writes](bug-27-stray-writes.md) (**open**), [28: released memoryviews](bug-28-released-memoryviews.md), [112: keys of pointers](bug-112-keys-of-pointers.md), [73: put rereads its input](bug-73-put-rereads-its-input.md), [110: a get joins a fenced pull](bug-110-get-joins-a-fenced-pull.md), [325: a fenced owner follows hints](bug-325-a-fenced-owner-follows-hints.md), [139: Ctrl-C skips a block](bug-139-ctrl-c-skips-a-block.md), [164: any exception skips one](bug-164-a-lost-block.md), [165: dead holders are promised](bug-165-dead-holders-are-promised.md), [166: a changing buffer](bug-166-a-changing-buffer.md), [167: a quick founding](bug-167-a-quick-founding.md) |
| Wrong tokens | [20: another connector's pages](bug-20-failed-load-saved.md), [21: numbered images](bug-21-numbered-images.md), [22: scoring skips the wait](bug-22-scoring-skips-the-wait.md), [23: LMCache's keys](bug-23-lmcache-keys.md), [24: SGLang's arguments](bug-24-sglang-arguments.md), [25: LongRoPE](bug-25-longrope.md), [26: direct writes in vLLM](bug-26-direct-writes-in-vllm.md), [26: direct writes in SGLang](bug-26-sglang-direct-writes.md), [58: a failed load through LMCache](bug-58-failed-lmcache-load.md), [69: pages that no step computed](bug-69-pages-that-no-step-computed.md), [98: a video and its sound](bug-98-a-video-and-its-sound.md), [102: pages of a streaming session](bug-102-pages-of-a-streaming-session.md), [118: inputs that no hash covers](bug-118-inputs-that-no-hash-covers.md), [120: two tilings of an image](bug-120-two-tilings-of-an-image.md), [123: a clip split by a step](bug-123-a-clip-split-by-a-step.md), [124: pruned videos](bug-124-pruned-videos.md), [135: rotation by batch](bug-135-rotation-by-batch.md), [138: states in a padded page](bug-138-states-in-a-padded-page.md), [142: images that look ahead](bug-142-images-that-look-ahead.md), [143: pages without their scales](bug-143-pages-without-their-scales.md), [197: a state left within a page](bug-197-a-state-left-within-a-page.md), [198: a draft's own settings](bug-198-a-drafts-own-settings.md), [a stalled LMCache server](bug-stalled-lmcache-server.md) |
| Calls that hang, fail or hold room | [30: a second long restore](bug-30-second-long-restore.md), [33: reads wait for each other](bug-33-reads-wait-for-each-other.md), [34: closed clients](bug-34-closed-clients.md), [35: cancelled calls](bug-35-cancelled-calls.md), [36: a queue closed from a thread](bug-36-queue-closed-from-a-thread.md), [37: a waiting put blocks its host](bug-37-waiting-put-blocks-its-host.md), [38: sliding came too late](bug-38-sliding-came-too-late.md), [40: a reset during a save](bug-40-reset-during-a-save.md), [41: `MultiConnector`'s policy](bug-41-multi-connectors-policy.md), [44: a fork while attaching](bug-44-fork-while-attaching.md), [55: views of tiny values](bug-55-tiny-views.md), [56, no catching up past a cut link](bug-56-no-catching-up-past-a-cut-link.md), [a lost handover](bug-lost-handover.md), [59: a reset waits in the caller's process](bug-59-reset-waits-in-the-callers-process.md) (**open**), [63: half of the masters restart](bug-63-half-of-the-masters.md), [97: a lost disk and a restart](bug-97-a-lost-disk-and-a-restart.md), [100: a neighbor in LMCache](bug-100-a-neighbor-in-lmcache.md), [119: a store's timeout ends vLLM](bug-119-a-stores-timeout-ends-vllm.md), [121: the first step changes the name](bug-121-first-step-changes-the-name.md), [65: a reservation keeps its owner](bug-65-a-reservation-keeps-its-owner.md), [71: timeouts of the wrong type](bug-71-timeouts-of-the-wrong-type.md), [72: a commit overruns its timeout](bug-72-commit-overruns-its-timeout.md), [87: an interrupted step loses a load](bug-87-interrupted-step-loses-a-load.md), [copies with a full budget](bug-copies-with-a-full-budget.md), [a long batch overruns its timeout](bug-long-batch-overruns-its-timeout.md), [130: a second budget](bug-130-a-second-budget.md) (**open**), [226: a second try waits](bug-226-a-second-try-waits.md), [315: ranks in two namespaces](bug-315-ranks-in-two-namespaces.md), [300: a tenant never reconnects](bug-300-a-tenant-never-reconnects.md) |
| Stops and starts | [128: an owner outstays its timeout](bug-128-an-owner-outstays-its-timeout.md), [129: unready owners go together](bug-129-unready-owners-go-together.md), [131: exit status 1](bug-131-exit-status-1.md), [256 to 258: restarts that lose the pool](bugs-256-258-restarts-that-lose-the-pool.md), [340 to 342: what a disk gives back](bugs-340-342-what-a-disk-gives-back.md), [311 and 312: puts in namespaces](bugs-311-312-puts-in-namespaces.md) |
| An owner's disk | [350: a large value empties the disk](bug-350-a-large-value-empties-the-disk.md), [351: an early stop drains the disk](bug-351-an-early-stop-drains-the-disk.md), [352: a bad disk outstays a shutdown](bug-352-a-bad-disk-outstays-a-shutdown.md), [353: a smaller disk cuts values off](bug-353-a-smaller-disk-cuts-values-off.md), [354: an unread disk is taken for empty](bug-354-an-unread-disk-taken-for-empty.md) |
| Load and links | [29: floods wedge an owner](bug-29-floods-wedge-an-owner.md), [31: an owner misses a moved master](bug-31-owner-misses-a-moved-master.md), [32: a handshake without a deadline](bug-32-handshake-without-a-deadline.md), [39: small values](bug-39-small-values.md), [43: groups go round](bug-43-groups-go-round.md) (**open**), [79: an heir without a quorum](bug-79-heir-without-a-quorum.md), [80: a leader that cannot commit](bug-80-leader-that-cannot-commit.md), [88: a failed handover is repeated](bug-88-failed-handover-repeated.md), [99: old hosts lose each other](bug-99-old-hosts-lose-each-other.md), [114: probes pass where no value does](bug-114-probes-pass-where-no-value-does.md), [116: a retired disk keeps its shards](bug-116-a-retired-disk-keeps-its-shards.md), [117: owners lose the masters](bug-117-owners-lose-the-masters.md), [136: owners miss the last host](bug-136-owners-miss-the-last-host.md), [137: a host name moves](bug-137-a-host-name-moves.md) (**open**), [132: an empty disk at a former address](bug-132-an-empty-disk-at-a-former-address.md) (**open**), [133: snapshots behind a slow link](bug-133-snapshots-behind-a-slow-link.md), [140: the root's leader misses a stranded master](bug-140-root-misses-the-stranded.md), [147: a successor cut off from the root](bug-147-a-successor-cut-off-from-the-root.md), [148: no disk has the fleet's id](bug-148-no-disk-has-the-fleets-id.md), [151: former hosts cut off from the root](bug-151-former-hosts-cut-off-from-the-root.md), [96: slow disks](bug-96-slow-disks.md), [89: a removal past a cut](bug-89-removal-past-a-cut.md), [122: two disks of a moved shard](bug-122-two-disks-of-a-moved-shard.md), [91: a cut link before the group was whole](bug-91-no-catching-up-during-a-replacement.md), [a burst of tiny pulls](bug-burst-of-tiny-pulls.md), [a lap overruns within a frame](bug-lap-overruns-within-a-frame.md), [a passing failure of DNS](bug-advertise-and-dns.md), [68: repairs ignore room](bug-68-repairs-ignore-room.md), [70: pins stay heaped](bug-70-pins-stay-heaped.md) (**open**), [86: drains fill the first successor](bug-86-drains-fill-the-first-successor.md), [104: no relief while a repair is stuck](bug-104-no-relief-while-stuck.md), [109: late answers](bug-109-late-answers.md), [190: stripes on a slow link](bug-190-stripes-on-a-slow-link.md), [261 to 263: saves shed without need](bugs-261-263-saves-shed-without-need.md), [320: late news of a flood](bug-320-late-news-of-a-flood.md), [326: copies on disks stay in one zone](bug-326-copies-on-disks-stay-in-one-zone.md), [360: overwrites wait after a failover](bug-360-overwrites-wait-after-a-failover.md) |
| False reports | [295: a dead host counted as another](bug-295-a-dead-host-counted-as-another.md), [42: `events` goes deaf](bug-42-events-go-deaf.md), [101: events miss the only master](bug-101-events-miss-the-only-master.md), [45: refused puts counted as saved](bug-45-refused-puts-counted-as-saved.md), [copies counted as values](bug-copies-counted-as-values.md), [an order that worked reports a failure](bug-order-reports-failure.md), [the tool believes a stray master](bug-tool-believes-a-stray-master.md), [SGLang's clear](bug-sglang-clear.md), [the simulator's late drain](bug-late-drain-in-the-simulator.md), [74: drain ends unnoticed](bug-74-drain-ends-unnoticed.md), [75: latest events lack the root](bug-75-latest-events-lack-the-root.md), [77: reset stops halfway](bug-77-reset-stops-halfway.md), [105: settings that a master ignored](bug-105-settings-ignored.md), [106: two `up` in one folder](bug-106-two-ups.md), [134: founders at odds](bug-134-founders-at-odds.md), [107: more pinned than saved](bug-107-more-pinned-than-saved.md), [127: a vanished copy never wanted](bug-127-a-vanished-copy-never-wanted.md), [144: positions taken for weights](bug-144-positions-taken-for-weights.md), [146: `events` keeps the wrong link](bug-146-events-keep-the-wrong-link.md) |
| Security | [46: a planted folder](bug-46-planted-folder.md), [47: handshakes on the consensus thread](bug-47-handshakes-on-the-consensus-thread.md), [48: strangers fail probes](bug-48-strangers-fail-probes.md), [49: a forged reset](bug-49-forged-reset.md), [82: a forged reset after a missed one](bug-82-forged-reset-after-a-missed-one.md), [93: a forged `recover`](bug-93-forged-recover.md), [50: a locked data folder](bug-50-locked-data-folder.md), [51: colliding digests](bug-51-colliding-digests.md), [52: a lingering socket](bug-52-lingering-socket.md), [53: mailboxes](bug-53-mailboxes.md), [54: any certificate read the status](bug-54-any-certificate-read-the-status.md), [a heartbeat for a newcomer](bug-heartbeat-for-a-newcomer.md), [78: encryption cannot be rolled](bug-78-encryption-cannot-be-rolled.md), [149: two replies in one mailbox](bug-149-two-replies-in-one-mailbox.md), [150: holes in mailboxes](bug-150-holes-in-mailboxes.md) (**open**) |
| Since 0.2 | [manual: three snippets](bug-manual-three-snippets.md), [sliding: an empty value](bug-sliding-an-empty-value.md), [401: restart on xfs](bug-401-restart-on-xfs.md), [402: heirs on one machine](bug-402-heirs-on-one-machine.md), [403: a keeper that the masters never heard of](bug-403-a-keeper-that-the-masters-never-heard-of.md), [404: a foreign disk was erased](bug-404-a-foreign-disk-was-erased.md), [405: a drain ends before the disk has opened](bug-405-a-drain-ends-before-the-disk-has-opened.md), [406: a stop wrote to deleted files](bug-406-a-stop-wrote-to-deleted-files.md), [407: a stop before an heir has joined](bug-407-a-stop-before-an-heir-has-joined.md), [408: a stop while reclaiming a full disk](bug-408-a-stop-while-reclaiming-a-full-disk.md), [409: a disk that pauses once](bug-409-a-disk-that-pauses-once.md), [410: one failed sync was for ever](bug-410-one-failed-sync-was-for-ever.md), [411: deletes hold up a stop](bug-411-deletes-hold-up-a-stop.md), [412: a disk on btrfs outgrew its size](bug-412-a-disk-on-btrfs-outgrew-its-size.md), [413: a forgotten run of a master](bug-413-a-forgotten-run-of-a-master.md), [414: a grown pool runs out of slots](bug-414-a-grown-pool-runs-out-of-slots.md), [415: a removed namespace is served](bug-415-a-removed-namespace-is-served.md), [416: a refused finish](bug-416-a-refused-finish.md), [417: pins of existing values](bug-417-pins-of-existing-values.md), [418: an owner that misses a quota](bug-418-an-owner-that-misses-a-quota.md), [419: a paused owners grants](bug-419-a-paused-owners-grants.md), [420: a put after a removal](bug-420-a-put-after-a-removal.md), [421: ranks on two lmcache servers](bug-421-ranks-on-two-lmcache-servers.md), [422: a half copied page](bug-422-a-half-copied-page.md), [423: a uuid replaces anothers image](bug-423-a-uuid-replaces-anothers-image.md), [424: two encodings in lmcache](bug-424-two-encodings-in-lmcache.md), [425: a dropped load keeps its room](bug-425-a-dropped-load-keeps-its-room.md), [426: a mistyped adapter](bug-426-a-mistyped-adapter.md), [427: an image after a reload](bug-427-an-image-after-a-reload.md), [428: a cached prefill](bug-428-a-cached-prefill.md), [429: the models path in an images name](bug-429-the-models-path-in-an-images-name.md), [430: a lent link is closed](bug-430-a-lent-link-is-closed.md), [431: an empty flag](bug-431-an-empty-flag.md), [432: settings that cannot be meant](bug-432-settings-that-cannot-be-meant.md), [433: an owner holds its master back](bug-433-an-owner-holds-its-master-back.md), [434: a rollout takes the quorum](bug-434-a-rollout-takes-the-quorum.md), [435: no thread to be had](bug-435-no-thread-to-be-had.md), [436: a stalled log](bug-436-a-stalled-log.md), [437: a budget for each restart](bug-437-a-budget-for-each-restart.md), [438: a long batch is hung up on](bug-438-a-long-batch-is-hung-up-on.md), [439: a batch with one tag](bug-439-a-batch-with-one-tag.md), [440: one slot keeps the room of others](bug-440-one-slot-keeps-the-room-of-others.md), [441: reserving in place is late](bug-441-reserving-in-place-is-late.md), [442: pools hold more than disks](bug-442-pools-hold-more-than-disks.md), [500: a late order](bug-500-a-late-order.md), [501: a late clear](bug-501-a-late-clear.md), [502: repairs from a slow holder](bug-502-repairs-from-a-slow-holder.md), [510: a picture by its hash](bug-510-a-picture-by-its-hash.md), [511: a float as a limit](bug-511-a-float-as-a-limit.md), [512: lmcaches force and peers](bug-512-lmcaches-force-and-peers.md), [520: stored addresses](bug-520-stored-addresses.md), [521: xfs asks for its room again](bug-521-xfs-asks-for-its-room-again.md), [522: a new drive behind a kept pool](bug-522-a-new-drive-behind-a-kept-pool.md), [523: a restart evicted what was on disk](bug-523-a-restart-evicted-what-was-on-disk.md), [530: a new drive was never used](bug-530-a-new-drive-was-never-used.md), [531: stale files under a mount](bug-531-stale-files-under-a-mount.md), [532: a holders save in format 11](bug-532-a-holders-save-in-format-11.md), [533: a reboot beside a bad disk](bug-533-a-reboot-beside-a-bad-disk.md), [534: reads before the disk is read](bug-534-reads-before-the-disk-is-read.md), [540: a master without a folder stays](bug-540-a-master-without-a-folder-stays.md), [541: snapshots in a cover](bug-541-snapshots-in-a-cover.md), [542: a foreign disk is awaited](bug-542-a-foreign-disk-is-awaited.md), [543: a needed master goes in a pause](bug-543-a-needed-master-goes-in-a-pause.md), [544: a former fleet from before the upgrade](bug-544-a-former-fleet-from-before-the-upgrade.md), [545: up in a moved folder](bug-545-up-in-a-moved-folder.md), [550: a cancellation is seen too soon](bug-550-a-cancellation-is-seen-too-soon.md), [551: a hash beside another connector](bug-551-a-hash-beside-another-connector.md), [553: a given up load blocks the queue](bug-553-a-given-up-load-blocks-the-queue.md), [554: a default penalty is in the key](bug-554-a-default-penalty-is-in-the-key.md), [555: a cached prefill of whole chunks](bug-555-a-cached-prefill-of-whole-chunks.md), [560: overdue queued gets](bug-560-overdue-queued-gets.md), [561: a twin outlasts patience](bug-561-a-twin-outlasts-patience.md), [562: waiting pins hold up puts](bug-562-waiting-pins-hold-up-puts.md), [570: a key like help](bug-570-a-key-like-help.md), [571: a slow disk objected to no backup](bug-571-a-slow-disk-objected-to-no-backup.md), [572: a masters deleted folder](bug-572-a-masters-deleted-folder.md), [573: a log with a gap](bug-573-a-log-with-a-gap.md), [574: a crash emptied the disks](bug-574-a-crash-emptied-the-disks.md), [580: a late mount beside damage](bug-580-a-late-mount-beside-damage.md), [581: all disks full](bug-581-all-disks-full.md), [582: a log in a cover](bug-582-a-log-in-a-cover.md), [583: up beside moved disks](bug-583-up-beside-moved-disks.md), [600: a disk evicts within a quota](bug-600-a-disk-evicts-within-a-quota.md), [601: a disk evicts beside cleared room](bug-601-a-disk-evicts-beside-cleared-room.md), [610: a loaded request is skipped](bug-610-a-loaded-request-is-skipped.md), [611: few calls are hung up on](bug-611-few-calls-are-hung-up-on.md), [612: a twin in a later window](bug-612-a-twin-in-a-later-window.md), [613: pythons get had no deadline](bug-613-pythons-get-had-no-deadline.md), [620: a restart that nothing ends](bug-620-a-restart-that-nothing-ends.md), [621: a want of descriptors](bug-621-a-want-of-descriptors.md), [622: a worker ends the keeping](bug-622-a-worker-ends-the-keeping.md), [623: a restart of both units](bug-623-a-restart-of-both-units.md), [624: the last host stays on](bug-624-the-last-host-stays-on.md), [630: a repairs copy is demoted](bug-630-a-repairs-copy-is-demoted.md), [631: a lone row was not counted](bug-631-a-lone-row-was-not-counted.md), [635: a late finish](bug-635-a-late-finish.md), [645: a restart passes for a shutdown](bug-645-a-restart-passes-for-a-shutdown.md), [646: a hedge to a silent holder](bug-646-a-hedge-to-a-silent-holder.md), [650: a namespace that cannot come back](bug-650-a-namespace-that-cannot-come-back.md), [651: several batches with one tag](bug-651-several-batches-with-one-tag.md), [652: a loan on a far link](bug-652-a-loan-on-a-far-link.md), [660: an heir checked half a checksum](bug-660-an-heir-checked-half-a-checksum.md), [661: calls miss a cancellation](bug-661-calls-miss-a-cancellation.md), [662: a shield spares no call](bug-662-a-shield-spares-no-call.md), [663: a plugins own switch](bug-663-a-plugins-own-switch.md), [664: older workers keep their rooms](bug-664-older-workers-keep-their-rooms.md) (**open**), [670: a needed master without descriptors](bug-670-a-needed-master-without-descriptors.md), [671: a cut off master never stops](bug-671-a-cut-off-master-never-stops.md) (**open**), [672: restarts keep an unreached leader](bug-672-restarts-keep-an-unreached-leader.md), [673: no summons before the upgrade](bug-673-no-summons-before-the-upgrade.md), [674: a stop drops the last sightings](bug-674-a-stop-drops-the-last-sightings.md), [680: a stuck stop fills the pools](bug-680-a-stuck-stop-fills-the-pools.md), [681: restarts of full pools evict](bug-681-restarts-of-full-pools-evict.md), [682: a snapshot passes for the disk](bug-682-a-snapshot-passes-for-the-disk.md) (**open**), [683: a missed closing holds a stop](bug-683-a-missed-closing-holds-a-stop.md) (**open**), [684: a bad disk keeps its host on](bug-684-a-bad-disk-keeps-its-host-on.md) (**open**), [685: repairs displace unread disks](bug-685-repairs-displace-unread-disks.md), [686: a mended disk never catches up](bug-686-a-mended-disk-never-catches-up.md), [690: an onlooker takes a call](bug-690-an-onlooker-takes-a-call.md), [691: a short buffer beside full views](bug-691-a-short-buffer-beside-full-views.md), [692: open slots stop evictions](bug-692-open-slots-stop-evictions.md), [700: new pins shut old pins out](bug-700-new-pins-shut-old-pins-out.md) (**open**), [701: a stretch ignores quotas](bug-701-a-stretch-ignores-quotas.md) (**open**), [702: a second power cut](bug-702-a-second-power-cut.md), [703: a power cut after a move](bug-703-a-power-cut-after-a-move.md) (**open**), [704: drains ignore disks](bug-704-drains-ignore-disks.md), [705: a cold backup needs one owner](bug-705-a-cold-backup-needs-one-owner.md), [706: hosts in turn stall at the third](bug-706-hosts-in-turn-stall-at-the-third.md), [707: evictions told as bad copies](bug-707-evictions-told-as-bad-copies.md), [710: an adapter waits for good](bug-710-an-adapter-waits-for-good.md), [711: calls in tasks freeze the loop](bug-711-calls-in-tasks-freeze-the-loop.md), [712: routed experts of a hit](bug-712-routed-experts-of-a-hit.md), [713: remote code shares nothing](bug-713-remote-code-shares-nothing.md), [714: sglangs experts of a hit](bug-714-sglangs-experts-of-a-hit.md), [720: fresh by hand](bug-720-fresh-by-hand.md) (**open**), [721: uncounted zones](bug-721-uncounted-zones.md), [722: a keeper lingers for nothing](bug-722-a-keeper-lingers-for-nothing.md), [723: a stuck drain holds the host](bug-723-a-stuck-drain-holds-the-host.md) (**open**), [724: formatting after a power cut](bug-724-formatting-after-a-power-cut.md) (**open**), [725: a restart carries a drain out](bug-725-a-restart-carries-a-drain-out.md), [726: shared witness files](bug-726-shared-witness-files.md), [727: no shutdown before the order](bug-727-no-shutdown-before-the-order.md), [728: a power cut after add master](bug-728-a-power-cut-after-add-master.md), [730: a damaged header passes for a copy](bug-730-a-damaged-header-passes-for-a-copy.md), [731: the simulator misses a victim](bug-731-the-simulator-misses-a-victim.md), [735: a first large frame](bug-735-a-first-large-frame.md), [740: a hook is in no key](bug-740-a-hook-is-in-no-key.md), [741: an unread variable parts servers](bug-741-an-unread-variable-parts-servers.md), [745: epoll takes no more](bug-745-epoll-takes-no-more.md), [746: an interruptible that throws](bug-746-an-interruptible-that-throws.md), [750: an older tool finishes an upgrade](bug-750-an-older-tool-finishes-an-upgrade.md), [755: rows that hide their pins](bug-755-rows-that-hide-their-pins.md), [756: a stop clears the rows of pins](bug-756-a-stop-clears-the-rows-of-pins.md), [760: remote code that uses torch](bug-760-remote-code-that-uses-torch.md), [761: a done read writes later](bug-761-a-done-read-writes-later.md), [762: an interrupt drops what had come](bug-762-an-interrupt-drops-what-had-come.md) (**open**), [763: queued saves copy everything](bug-763-queued-saves-copy-everything.md) (**open**), [764: unawaited reads hold the threads](bug-764-unawaited-reads-hold-the-threads.md), [765: a reset drops saves](bug-765-a-reset-drops-saves.md), [766: a stray file parts engines](bug-766-a-stray-file-parts-engines.md), [770: a watchdog beside a restarted keeper](bug-770-a-watchdog-beside-a-restarted-keeper.md), [771: an old order to be fresh](bug-771-an-old-order-to-be-fresh.md), [772: a delete outruns two syncs](bug-772-a-delete-outruns-two-syncs.md), [773: a watchdog undoes a fence](bug-773-a-watchdog-undoes-a-fence.md), [780: older clients lost their hits](bug-780-older-clients-lost-their-hits.md), [790: poweroff with full disks](bug-790-poweroff-with-full-disks.md) (**open**), [791: poweroff beside a pin](bug-791-poweroff-beside-a-pin.md), [792: poweroff amid a put](bug-792-poweroff-amid-a-put.md) (**open**), [800: an editable library](bug-800-an-editable-library.md), [802: an interrupt fills reused buffers](bug-802-an-interrupt-fills-reused-buffers.md), [803: a stop voids an order](bug-803-a-stop-voids-an-order.md), [804: a second restart undoes a fence](bug-804-a-second-restart-undoes-a-fence.md), [810: pins wait for a bad disk](bug-810-pins-wait-for-a-bad-disk.md), [811: a drain ends beside another](bug-811-a-drain-ends-beside-another.md), [812: overwritten pins keep their room](bug-812-overwritten-pins-keep-their-room.md), [813: departed routers hold a roll call](bug-813-departed-routers-hold-a-roll-call.md), [820: a moved pins pages are reused](bug-820-a-moved-pins-pages-are-reused.md), [830: a given up store stops vllm](bug-830-a-given-up-store-stops-vllm.md), [831: a quick restart of lmcache](bug-831-a-quick-restart-of-lmcache.md), [832: the path parts lmcache](bug-832-the-path-parts-lmcache.md), [833: a call from another thread](bug-833-a-call-from-another-thread.md), [834: eager tasks](bug-834-eager-tasks.md), [840: a power cut amid pinning](bug-840-a-power-cut-amid-pinning.md), [842: a shutdown amid a drain](bug-842-a-shutdown-amid-a-drain.md) (**open**), [843: reads beside a table](bug-843-reads-beside-a-table.md) (**open**), [821: a late link passes the pin quota](bug-821-a-late-link-passes-the-pin-quota.md), [822: a clear amid moves](bug-822-a-clear-amid-moves.md), [823: later pins pass the write limit](bug-823-later-pins-pass-the-write-limit.md) (**open**), [850: a pin fits no gap](bug-850-a-pin-fits-no-gap.md), [870: wait beside a departed router](bug-870-wait-beside-a-departed-router.md), [841: a power cut after a drain](bug-841-a-power-cut-after-a-drain.md) (**open**), [875: a keeper out of reach](bug-875-a-keeper-out-of-reach.md), [880: a cancel that was bound early](bug-880-a-cancel-that-was-bound-early.md) (**open**), [881: reads in an iterator](bug-881-reads-in-an-iterator.md) (**open**), [885: a failover lets a held drain go](bug-885-a-failover-lets-a-held-drain-go.md), [886: no repair beside bad disks](bug-886-no-repair-beside-bad-disks.md), [887: a bad disk delays anothers stop](bug-887-a-bad-disk-delays-anothers-stop.md), [888: a stop among smaller pins](bug-888-a-stop-among-smaller-pins.md) (**open**), [890: usage fills the masters links](bug-890-usage-fills-the-masters-links.md), [895: a bad read amid a move](bug-895-a-bad-read-amid-a-move.md), [896: unreadable pins never move](bug-896-unreadable-pins-never-move.md) (**open**), [K1: a start before the mount](bug-K1-a-start-before-the-mount.md), [K2: one failing disk](bug-K2-one-failing-disk.md), [K3: drains evict](bug-K3-drains-evict.md) (**open**), [K4: a kill during a slide](bug-K4-a-kill-during-a-slide.md), [K5: pins in one tier](bug-K5-pins-in-one-tier.md), [K6: a good cache of a lost value](bug-K6-a-good-cache-of-a-lost-value.md), [K7: a long crash loop](bug-K7-a-long-crash-loop.md), [K8: a clock ends last copies](bug-K8-a-clock-ends-last-copies.md), [K9: a former fleet captures owners](bug-K9-a-former-fleet-captures-owners.md), [K10: a dead workers device](bug-K10-a-dead-workers-device.md), [K11: two histories with one term span](bug-K11-two-histories-with-one-term-span.md), [K12: unjudged settings](bug-K12-unjudged-settings.md) (**open**), [K13: unwritten pages](bug-K13-unwritten-pages.md), [K14: a clear after an upgrade](bug-K14-a-clear-after-an-upgrade.md), [K15: a call that misses its cancellation](bug-K15-a-call-that-misses-its-cancellation.md) (**open**), [K16: values that share a checksum](bug-K16-values-that-share-a-checksum.md) (**open**), [K18: a save joins a load](bug-K18-a-save-joins-a-load.md), [K19: owners cannot vouch for a disk](bug-K19-owners-cannot-vouch-for-a-disk.md), [K20: a stalled lmcache server](bug-K20-a-stalled-lmcache-server.md), [K21: sglangs clear and mllama](bug-K21-sglangs-clear-and-mllama.md), [K22: a drain waits for an awaited holder](bug-K22-a-drain-waits-for-an-awaited-holder.md), [K23: lasting faults](bug-K23-lasting-faults.md) (**open**), [K24: values in the clear](bug-K24-values-in-the-clear.md), [K26: a lock on the disks folder](bug-K26-a-lock-on-the-disks-folder.md), [K29: copies on a hung disk](bug-K29-copies-on-a-hung-disk.md), [K31: a flood evicts within a quota](bug-K31-a-flood-evicts-within-a-quota.md) (**open**), [K33: blame after a restart](bug-K33-blame-after-a-restart.md), [K34: a long batch outlasts its timeout](bug-K34-a-long-batch-outlasts-its-timeout.md) (**open**), [K47: a lone request blocked the scheduler](bug-K47-a-lone-request-blocked-the-scheduler.md), [K48: a lost zone beside a bad disk](bug-K48-a-lost-zone-beside-a-bad-disk.md), [K50: signals from nobody](bug-K50-signals-from-nobody.md), [K53: groups falsely called lost](bug-K53-groups-falsely-called-lost.md), [K55: a storm without a verdict](bug-K55-a-storm-without-a-verdict.md), [K60: a slow scrub](bug-K60-a-slow-scrub.md), [860: the oracle misses a vacancy](bug-860-the-oracle-misses-a-vacancy.md) |
