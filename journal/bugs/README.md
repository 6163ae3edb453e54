# The bugs

Each bug has a file: how it showed, its cause, the fix, its tests and its cost.
[The known issues](../../docs/operating/known-issues.md#open-bugs) say which are open.
`make format` writes this page.

## Open

- [Bug 27: one worker's stray write changed another's value](27-stray-writes.md)
- [Bug 43: masters that were equally starved passed their groups round](43-groups-go-round.md)
- [Bug 59: in its caller's process, vLLM's reset waits for poolkv](59-reset-waits-in-the-callers-process.md)
- [Bug 130: a client that copies can hold two thirds of a pool](130-a-second-budget.md)
- [Bug 137: a host that takes over a running master's host name never succeeds it](137-a-host-name-moves.md)
- [Bug 150: a worker can block its owner by punching holes in its own files](150-holes-in-mailboxes.md)
- [Bug 610: a request that had waited for room was never run after its load](610-a-loaded-request-is-skipped.md)
- [Bug 671: a master that was cut off from both others never stopped](671-a-cut-off-master-never-stops.md)
- [Bug 684: a host with a bad disk did not power off without masters](684-a-bad-disk-keeps-its-host-on.md)
- [Bug 704: a drain evicted from full disks beside an empty one](704-drains-ignore-disks.md)
- [Bug 813: owners that have left in order hold up a roll call (open)](813-departed-routers-hold-a-roll-call.md)
- [Bug 903: the manual's way to save large values saved later bytes](903-a-save-on-a-thread.md)
- [Bug 940: an heir that has never reached the masters does not stop](940-an-heir-without-masters-stays.md)
- [Bug 978: a repair made a bad copy agree with itself](978-a-repair-before-the-comparison.md)
- [Bug 983: an owner without a disk stays for pins that a closed former holder has](983-a-former-holder-gives-no-receipt.md)
- [Bug 1101: an owner that leaves amid its pins stops the others' pins under a quota](1101-a-restart-amid-pins.md)
- [Bug 1276: a short stall made a drain evict what had room](1276-a-stall-makes-a-drain-evict.md)
- [Bugs 1441, 1448 and 1449: reads into buffers needed room in the pool](1441-1448-1449-reads-and-room.md)
- [Bug 1500: a killed `poolkv-disk` is not replaced](1500-killed-disk-process.md)
- [Bug 1517: an update left a kernel's copy that the name lacked](1517-a-kernels-copy.md)
- [Bug 1616: a disk that is smaller than its pool bounds what its owner holds](1616-a-small-disk-bounds-its-pool.md)
- [Bug 1619: torn rows count if the opening cannot read them](1619-torn-rows-that-cannot-be-read.md)
- [Bug 1621: closed drives that have missed runs can still need an order](1621-closed-drives-that-took-turns.md)
- [Bug 1632: `reclaim-disks` misses a witness that the backup lacks](1632-a-witness-that-the-backup-lacks.md)
- [Bug 1635: a host's first container stays one machine with those that it leaves](1635-the-first-container-moves.md)
- [Bug 1647: a worker that LMCache forgot never registers again](1647-a-worker-that-lmcache-forgot-never-registers-again.md)
- [Bug K2: one failing disk ended values that another had](K2-one-failing-disk.md)
- [Bug K23: four lasting faults that nothing got round](K23-lasting-faults.md)
- [Bug K31: a flood evicted values within their quota](K31-a-flood-evicts-within-a-quota.md)
- [Bug K34: a long batch outlasts a short timeout](K34-a-long-batch-outlasts-its-timeout.md)

## Closed

- [Bug 1: an owner joins a stray master's fleet](01-owner-joins-a-stray-fleet.md)
- [Bug 2: a rolling upgrade lost pinned values](02-upgrade-loses-values.md)
- [Bug 3: `poolkv wait` passed on a dead owner](03-wait-passes-on-a-dead-owner.md)
- [Bug 4: a save was acknowledged on dead holders](04-save-on-dead-holders.md)
- [Bug 5: a save was acknowledged on a copy that had gone bad](05-save-on-a-bad-copy.md)
- [Bug 6: `if_absent` overwrote a pinned value](06-if-absent-overwrites.md)
- [Bug 7: shards with a frozen roster](07-frozen-roster.md)
- [Bug 8: a late `Saved` published a copy that no leader knew of](08-late-saved.md)
- [Bug 9: an owner took copies for shards that it could not hear](09-copies-for-an-unheard-shard.md)
- [Bug 10: a fence was told before it held](10-fence-told-too-soon.md)
- [Bug 11: a snapshot that the device refused replaced the good one](11-swallowed-write-error.md)
- [Bug 12: a restarted master believed pages that its device lacked](12-cached-pages-believed.md)
- [Bug 13: a succession took the vote from a living predecessor first](13-succession-weakens.md)
- [Bug 14: a voter that had been removed still counted after a power loss](14-removed-voter-counts.md)
- [Bug 15: masters gave a voter up because an empty disk answered at its address](15-empty-disk-gives-up.md)
- [Bug 16: three masters of seven took everything with them](16-three-of-seven.md)
- [Bug 17: masters that had missed a change of members advised orders that lost values](17-advice-from-stale-masters.md)
- [Bug 18: a backup from before a change of members elected the former members](18-old-backups.md)
- [Bug 19: the tool refused the `recover` that the masters asked for](19-recover-refused.md)
- [Bug 20: another connector's pages were saved as our own](20-failed-load-saved.md)
- [Bug 21: the tier gave one user the blocks of another's image](21-numbered-images.md)
- [Bug 22: a request that scored its prompt changed another's adapter](22-scoring-skips-the-wait.md)
- [Bug 23: LMCache's keys named neither the weights nor the adapter](23-lmcache-keys.md)
- [Bug 24: SGLang's keys covered only eight of its arguments](24-sglang-arguments.md)
- [Bug 25: servers that rotated their keys differently shared blocks](25-longrope.md)
- [Bug 26, in vLLM: weights that were written with no call poisoned other servers](26-direct-writes-in-vllm.md)
- [Bug 26, in SGLang: weights that were written with no request were never noticed](26-sglang-direct-writes.md)
- [Bug 28: a tensor or an array was left on recycled bytes](28-released-memoryviews.md)
- [Bug 29: a flood of reads or saves wedged an owner](29-floods-wedge-an-owner.md)
- [Bug 30: a long chain was restored once, and then gave nothing](30-second-long-restore.md)
- [Bug 31: an owner never finds a master that has moved](31-owner-misses-a-moved-master.md)
- [Bug 32: a data link's handshake had no deadline](32-handshake-without-a-deadline.md)
- [Bug 33: concurrent reads held and waited for each other's room](33-reads-wait-for-each-other.md)
- [Bug 34: a closed client kept all that was on its way to it](34-closed-clients.md)
- [Bug 35: cancelled calls lived on at the owner](35-cancelled-calls.md)
- [Bug 36: closing a queue from outside its loop left its awaiters asleep](36-queue-closed-from-a-thread.md)
- [Bug 37: one put that waited for room blocked all of its host's puts](37-waiting-put-blocks-its-host.md)
- [Bug 38: in a large pool, sliding came too late](38-sliding-came-too-late.md)
- [Bug 39: small values took an owner beyond its memory](39-small-values.md)
- [Bug 40: vLLM could not sleep or reset while a save held pages](40-reset-during-a-save.md)
- [Bug 41: in a MultiConnector a failed load failed its request](41-multi-connectors-policy.md)
- [Bug 42: `poolkv events` goes deaf](42-events-go-deaf.md)
- [Bug 44: a child that was forked during an attach kept the whole pool](44-fork-while-attaching.md)
- [Bug 45: refused puts were also counted as saved](45-refused-puts-counted-as-saved.md)
- [Bug 46: `poolkv up` and `down` obey another user's folder](46-planted-folder.md)
- [Bug 47: a stranger with half a core all but stopped puts](47-handshakes-on-the-consensus-thread.md)
- [Bug 48: a stranger could make Kubernetes kill every owner](48-strangers-fail-probes.md)
- [Bug 49: a forged reset crashes masters, or empties a healthy fleet](49-forged-reset.md)
- [Bug 50: any local user could lock a master out of its folder](50-locked-data-folder.md)
- [Bug 51: a worker froze its owner with digests that collide](51-colliding-digests.md)
- [Bug 52: a worker hung its owner with a file that does not close](52-lingering-socket.md)
- [Bug 53: a worker's mailboxes took its owner beyond its memory](53-mailboxes.md)
- [Bug 54: an owner's certificate could read the status](54-any-certificate-read-the-status.md)
- [Bug 55: one client's views of tiny values could hold all of a small pool](55-tiny-views.md)
- [Bug 56: a master did not catch up while its link to another stayed down](56-no-catching-up-past-a-cut-link.md)
- [Bug 57: owners that were stopped all at once left with every value](57-all-owners-stop-at-once.md)
- [Bug 58: through LMCache, a failed load gave wrong tokens](58-failed-lmcache-load.md)
- [Bug 60: backups of all of a group's voters took it back in time](60-every-voter-restored.md)
- [Bug 61: a false root retired good disks, and fenced good owners](61-false-root.md)
- [Bug 62: an owner that has joined a backup stops the good masters](62-owner-of-a-backup.md)
- [Bug 63: half of the masters restart, and the fleet waits for an order](63-half-of-the-masters.md)
- [Bug 64: a stopping owner counted on a holder that no longer had the value](64-an-answer-for-no-copy.md)
- [Bug 65: a worker's reservation kept a stopping owner for ever](65-a-reservation-keeps-its-owner.md)
- [Bug 66: idle groups served on backups, and the right disks then lacked their writes](66-idle-groups-on-backups.md)
- [Bug 67: owners kept the backups' terms, and ignored the right disks](67-terms-of-backups.md)
- [Bug 68: a rolling restart filled the last owners](68-repairs-ignore-room.md)
- [Bug 69: pages that no step had computed were saved](69-pages-that-no-step-computed.md)
- [Bug 70: after one restart, pins filled the other owners for good](70-pins-stay-heaped.md)
- [Bug 71: a timeout of the wrong type ended vLLM at its first long request](71-timeouts-of-the-wrong-type.md)
- [Bug 72: `commit_many` went on long after its timeout](72-commit-overruns-its-timeout.md)
- [Bug 73: `poolkv put` read its input from the start](73-put-rereads-its-input.md)
- [Bug 74: `poolkv drain` succeeded after a restart had ended the drain](74-drain-ends-unnoticed.md)
- [Bug 75: `latest_events` left the fences out](75-latest-events-lack-the-root.md)
- [Bug 76: moving the only master stranded its owners](76-only-master-moves.md)
- [Bug 77: a reset right after the loss left groups stopped](77-reset-stops-halfway.md)
- [Bug 78: encryption could not be turned on in a running fleet](78-encryption-cannot-be-rolled.md)
- [Bug 79: a master that could not be elected was handed its groups again and again](79-heir-without-a-quorum.md)
- [Bug 80: a leader that could not commit kept its groups](80-leader-that-cannot-commit.md)
- [Bug 81: a stopping owner went with the only copy of its own undecided put](81-own-undecided-put.md)
- [Bug 82: a master that had missed a reset obeyed a forged one](82-forged-reset-after-a-missed-one.md)
- [Bug 83: backups overwrote the last entry of a right disk](83-last-entry-overwritten.md)
- [Bug 84: one backup with a later term stopped a majority of good disks](84-one-backup-stops-the-rest.md)
- [Bug 85: the first right disk cleared all the other backups](85-first-right-disk.md)
- [Bug 86: owners that were stopped together never came back](86-drains-fill-the-first-successor.md)
- [Bug 87: an interrupted step loses the end of a load](87-interrupted-step-loses-a-load.md)
- [Bug 88: a handover that failed was repeated for ever](88-failed-handover-repeated.md)
- [Bug 89: a running master with a dead link was never done leaving](89-removal-past-a-cut.md)
- [Bug 90: a former master advised an order that the tool refused](90-shard-stays-leaderless.md)
- [Bug 91: the simulator cut a link before a group was whole](91-no-catching-up-during-a-replacement.md)
- [Bug 92: a former master said that owners had seen what it lacks](92-objection-to-a-sound-master.md)
- [Bug 93: masters obeyed a forged `recover` without asking anybody](93-forged-recover.md)
- [Bug 94: owners saved through a backup that voted in no group that was written](94-backup-that-lacks-nothing.md)
- [Bug 95: a false history passed for the true one after 256 more leaders](95-forgotten-reigns.md)
- [Bug 96: where every disk was slow, the groups went round and served nothing](96-slow-disks.md)
- [Bug 97: one lost disk and one restart wait for an order](97-a-lost-disk-and-a-restart.md)
- [Bug 98: a video and its sound were not both in the keys](98-a-video-and-its-sound.md)
- [Bug 99: `add-master` cut the links between disks that still had votes](99-old-hosts-lose-each-other.md)
- [Bug 100: a neighbor with other pages ended a vLLM at its next hit](100-a-neighbor-in-lmcache.md)
- [Bug 101: `poolkv events` did not follow the only master when it moved](101-events-miss-the-only-master.md)
- [Bug 102: a streaming session's wrong pages reached the pool](102-pages-of-a-streaming-session.md)
- [Bug 103: `poolkv drain` ended while an undecided put named the owner](103-drain-ends-too-soon.md)
- [Bug 104: a repair waited for room that only a relief could make](104-no-relief-while-stuck.md)
- [Bug 105: a master ran with `replicas = 3` in a fleet of two copies](105-settings-ignored.md)
- [Bug 106: two `poolkv up` in one folder spoiled each other](106-two-ups.md)
- [Bug 107: the status said "200B saved, of which 8KiB pinned"](107-more-pinned-than-saved.md)
- [Bug 108: a stopping owner went on the word of a holder whose copies had moved since](108-former-holders-word.md)
- [Bug 109: a steady stream of late answers passed for timely ones](109-late-answers.md)
- [Bug 110: a get joined a pull from an owner that had been fenced](110-get-joins-a-fenced-pull.md)
- [Bug 111: each start of a master kept up to 8 MiB of its disk](111-restarts-fill-the-disk.md)
- [Bug 112: a key that was an array of Python objects was taken as its pointers](112-keys-of-pointers.md)
- [Bug 113: founders that spelt an address differently were not refused](113-founders-addresses.md)
- [Bug 114: the status was "Healthy." while no value passed a link](114-probes-pass-where-no-value-does.md)
- [Bug 115: two right disks stayed stopped beside a backup, if one of them lagged](115-a-right-disk-that-lags.md)
- [Bug 116: a retired disk that the root had let go kept its shards for ever](116-a-retired-disk-keeps-its-shards.md)
- [Bug 117: `add-master` made owners drop the links that could tell them of the next one](117-owners-lose-the-masters.md)
- [Bug 118: some of a request's inputs were in no hash](118-inputs-that-no-hash-covers.md)
- [Bug 119: a store that timed out in LMCache's shared memory ended vLLM](119-a-stores-timeout-ends-vllm.md)
- [Bug 120: an image got the pages of its other tiling](120-two-tilings-of-an-image.md)
- [Bug 121: a model's first step changed its name](121-first-step-changes-the-name.md)
- [Bug 122: the simulator spoiled two disks of a shard's three](122-two-disks-of-a-moved-shard.md)
- [Bug 123: a clip that a step split was computed wrongly, and saved](123-a-clip-split-by-a-step.md)
- [Bug 124: a hit on a pruned video gave wrong tokens](124-pruned-videos.md)
- [Bug 125: `recover` never worked while a host ran that had missed its replacement](125-recover-waits-for-a-former-host.md)
- [Bug 126: logs that differed only in empty entries stopped a group](126-only-empty-entries-differ.md)
- [Bug 127: the simulator never asked for a copy that had vanished before its put was decided](127-a-vanished-copy-never-wanted.md)
- [Bug 128: an owner outstays its drain timeout](128-an-owner-outstays-its-timeout.md)
- [Bug 129: Kubernetes stops all unready owners together](129-unready-owners-go-together.md)
- [Bug 131: a daemon exits with 1 at its start](131-exit-status-1.md)
- [Bug 132: a fleet claimed another's empty disk, at an address that it had left](132-an-empty-disk-at-a-former-address.md)
- [Bug 133: a successor behind a slow link never caught up](133-snapshots-behind-a-slow-link.md)
- [Bug 134: the status did not say that founders refuse each other](134-founders-at-odds.md)
- [Bug 135: a prompt got pages that had been rotated for a longer one](135-rotation-by-batch.md)
- [Bug 136: an owner that missed the replacement of the last host it knew never came back](136-owners-miss-the-last-host.md)
- [Bug 138: the tier loaded a Mamba page whose states lay elsewhere](138-states-in-a-padded-page.md)
- [Bug 139: a Ctrl-C made a stream skip a block](139-ctrl-c-skips-a-block.md)
- [Bug 140: the root's leader never heard a stranded master](140-root-misses-the-stranded.md)
- [Bug 141: the status told the operator to wipe the disk that the fleet ran on](141-status-says-to-wipe-a-voter.md)
- [Bug 142: a step could split an image whose tokens see each other](142-images-that-look-ahead.md)
- [Bug 143: SGLang's pages were saved without their scales](143-pages-without-their-scales.md)
- [Bug 144: a step's positions were taken for weights](144-positions-taken-for-weights.md)
- [Bug 145: a removed master was given votes again](145-a-removed-master-votes-again.md)
- [Bug 146: `poolkv events` kept a link to the wrong master, and told of no fence](146-events-keep-the-wrong-link.md)
- [Bug 147: a successor that the root's leader cannot reach is not taken in](147-a-successor-cut-off-from-the-root.md)
- [Bug 148: a reset waits for the owners' restart if no disk that is left has the fleet's id](148-no-disk-has-the-fleets-id.md)
- [Bug 149: two of an owner's threads wrote into one mailbox at once](149-two-replies-in-one-mailbox.md)
- [Bug 151: former hosts that the root's leader cannot reach keep shards that they cannot serve](151-former-hosts-cut-off-from-the-root.md)
- [Bug 163: a stopping owner went on the word of a holder that had not read its copy](163-a-bad-copys-word.md)
- [Bug 164: any exception could make a stream skip a block](164-a-lost-block.md)
- [Bug 165: a block with no live holder was promised, and never saved again](165-dead-holders-are-promised.md)
- [Bug 166: the documents promised to notice a buffer that changes](166-a-changing-buffer.md)
- [Bug 167: a new fleet answered while the old one's leases still ran](167-a-quick-founding.md)
- [Bugs 183 to 185: the roll call waits for a person](183-185-the-roll-call-waits.md)
- [Bugs 187 and 188: a floor outlives its log](187-188-a-floor-outlives-its-log.md)
- [Bug 190: a direct read gave up stripes that shared a slow link](190-stripes-on-a-slow-link.md)
- [Bug 197: a state that a step left within a page](197-a-state-left-within-a-page.md)
- [Bug 198: a draft's own settings were in no key](198-a-drafts-own-settings.md)
- [Bug 211: a retired disk leaves before the roll call has heard it](211-a-retired-disk-leaves-too-soon.md)
- [Bug 226: a second try waited for another key](226-a-second-try-waits.md)
- [Bugs 256 to 258: restarts that lose the pool](256-258-restarts-that-lose-the-pool.md)
- [Bugs 261 to 263: saves were shed without need](261-263-saves-shed-without-need.md)
- [Bug 295: a dead host counted as one of the others](295-a-dead-host-counted-as-another.md)
- [Bug 300: a client of a named namespace never connected again](300-a-tenant-never-reconnects.md)
- [Bugs 311 and 312: puts in namespaces](311-312-puts-in-namespaces.md)
- [Bug 315: a server's processes stayed in different namespaces](315-ranks-in-two-namespaces.md)
- [Bug 320: late news of a flood](320-late-news-of-a-flood.md)
- [Bug 325: a fenced owner follows hints](325-a-fenced-owner-follows-hints.md)
- [Bug 326: copies on disks stay in one zone](326-copies-on-disks-stay-in-one-zone.md)
- [Bug 335: a slow disk taken for hung](335-a-slow-disk-taken-for-hung.md)
- [Bugs 340 to 342: what a disk gives back](340-342-what-a-disk-gives-back.md)
- [Bug 350: a large value empties the disk](350-a-large-value-empties-the-disk.md)
- [Bug 351: an early stop drains the disk](351-an-early-stop-drains-the-disk.md)
- [Bug 352: a bad disk outstayed a shutdown](352-a-bad-disk-outstays-a-shutdown.md)
- [Bug 353: a smaller disk cuts values off](353-a-smaller-disk-cuts-values-off.md)
- [Bug 354: an unread disk was taken for empty](354-an-unread-disk-taken-for-empty.md)
- [Bug 360: overwrites waited twice as long after a failover](360-overwrites-wait-after-a-failover.md)
- [Bug 401: a restart on XFS lost every value](401-restart-on-xfs.md)
- [Bug 402: two heirs on one machine both dropped their copies](402-heirs-on-one-machine.md)
- [Bug 403: a restart left its pool to a keeper that the masters had never heard of](403-a-keeper-that-the-masters-never-heard-of.md)
- [Bug 404: a disk that had been left alone was erased when its fleet returned](404-a-foreign-disk-was-erased.md)
- [Bug 405: a drain ended before the disk had opened](405-a-drain-ends-before-the-disk-has-opened.md)
- [Bug 406: a stop wrote the last copies to deleted files](406-a-stop-wrote-to-deleted-files.md)
- [Bug 407: a stop before an heir had joined skipped the disk](407-a-stop-before-an-heir-has-joined.md)
- [Bug 408: a stop while a full disk was being reclaimed never ended](408-a-stop-while-reclaiming-a-full-disk.md)
- [Bug 409: a disk that paused once never shut down](409-a-disk-that-pauses-once.md)
- [Bug 410: a disk that was once full never shut down](410-one-failed-sync-was-for-ever.md)
- [Bug 411: a trickle of deletes held up a stop](411-deletes-hold-up-a-stop.md)
- [Bug 412: a disk on btrfs outgrew its size](412-a-disk-on-btrfs-outgrew-its-size.md)
- [Bug 413: a disk waited for an order after one master's restart](413-a-forgotten-run-of-a-master.md)
- [Bug 414: a pool that had grown refused every put](414-a-grown-pool-runs-out-of-slots.md)
- [Bug 415: a removed namespace's values are served](415-a-removed-namespace-is-served.md)
- [Bug 416: a refused `finish` takes effect](416-a-refused-finish.md)
- [Bug 417: pins of existing values passed the quota](417-pins-of-existing-values.md)
- [Bug 418: an owner that had not heard of a quota passed it](418-an-owner-that-misses-a-quota.md)
- [Bug 419: a paused owner's pins passed the quota](419-a-paused-owners-grants.md)
- [Bug 420: a put after a removal was refused](420-a-put-after-a-removal.md)
- [Bug 421: ranks on two LMCache servers got each other's heads](421-ranks-on-two-lmcache-servers.md)
- [Bug 422: a page that vLLM had half copied was saved](422-a-half-copied-page.md)
- [Bug 423: a client's `uuid` replaced another's image on every server](423-a-uuid-replaces-anothers-image.md)
- [Bug 424: LMCache servers with two encodings shared chunks](424-two-encodings-in-lmcache.md)
- [Bug 425: a dropped load kept its room, and hung vLLM](425-a-dropped-load-keeps-its-room.md)
- [Bug 426: a mistyped adapter ended the server](426-a-mistyped-adapter.md)
- [Bug 427: an image after a reload ended the server](427-an-image-after-a-reload.md)
- [Bug 428: a decoder found nothing of a prefill that vLLM had cached](428-a-cached-prefill.md)
- [Bug 429: the model's path parted prompts with images](429-the-models-path-in-an-images-name.md)
- [Bug 430: restores during a cut crashed the reader's owner](430-a-lent-link-is-closed.md)
- [Bug 431: an empty flag swallowed the next word](431-an-empty-flag.md)
- [Bug 432: settings were cut short, or taken though they could not be meant](432-settings-that-cannot-be-meant.md)
- [Bug 433: under systemd, a stopping owner kept its master from starting](433-an-owner-holds-its-master-back.md)
- [Bug 434: with one master down, `helm upgrade` stopped a second](434-a-rollout-takes-the-quorum.md)
- [Bug 435: running daemons aborted when a thread could not be started](435-no-thread-to-be-had.md)
- [Bug 436: a stalled reader of the log hung the daemons](436-a-stalled-log.md)
- [Bug 437: each restart gave a client another budget](437-a-budget-for-each-restart.md)
- [Bug 438: the owner hung up on one long batch](438-a-long-batch-is-hung-up-on.md)
- [Bug 439: an idle fleet refused much of a batch with one tag](439-a-batch-with-one-tag.md)
- [Bug 440: one slot in place kept the room of aborted slots](440-one-slot-keeps-the-room-of-others.md)
- [Bug 441: reserving in place overran its timeout](441-reserving-in-place-is-late.md)
- [Bug 442: a fleet whose pools held more than its disks did not shut down](442-pools-hold-more-than-disks.md)
- [Bug 500: a delayed order acted after its repetition](500-a-late-order.md)
- [Bug 501: a delayed clear emptied a namespace that had been made anew](501-a-late-clear.md)
- [Bug 502: repairs from one slow holder crowd each other out](502-repairs-from-a-slow-holder.md)
- [Bug 510: a picture that was given by its hash ended vLLM](510-a-picture-by-its-hash.md)
- [Bug 511: one request's `lmcache.max_offload_tokens: 256.0` ended vLLM](511-a-float-as-a-limit.md)
- [Bug 512: LMCache could hand us wrong bytes after a forced clear, or from a peer](512-lmcaches-force-and-peers.md)
- [Bug 520: the fix of bug 432 refused addresses that 0.2 had stored](520-stored-addresses.md)
- [Bug 521: on XFS, a disk that had grown a little could not be opened](521-xfs-asks-for-its-room-again.md)
- [Bug 522: a new drive behind a kept pool evicted values](522-a-new-drive-behind-a-kept-pool.md)
- [Bug 523: a restart evicted values that were on both disks](523-a-restart-evicted-what-was-on-disk.md)
- [Bug 530: with no spare machine, a new drive was never used](530-a-new-drive-was-never-used.md)
- [Bug 531: stale files under a mount point pass for the disk](531-stale-files-under-a-mount.md)
- [Bug 532: before an upgrade was finished, a holder's save waited for a bad disk](532-a-holders-save-in-format-11.md)
- [Bug 533: a reboot beside a bad disk ended values](533-a-reboot-beside-a-bad-disk.md)
- [Bug 534: an heir with a kept pool evicts values that lie on its unread disk](534-reads-before-the-disk-is-read.md)
- [Bug 540: a master without a folder stays](540-a-master-without-a-folder-stays.md)
- [Bug 541: snapshots went into a folder that covered the true one](541-snapshots-in-a-cover.md)
- [Bug 542: copies are awaited from a disk that the last run never used](542-a-foreign-disk-is-awaited.md)
- [Bug 543: a needed master went in a long pause](543-a-needed-master-goes-in-a-pause.md)
- [Bug 544: a former fleet from before the upgrade holds up the roll call](544-a-former-fleet-from-before-the-upgrade.md)
- [Bug 545: a refused `up` deletes the credentials of a moved cluster](545-up-in-a-moved-folder.md)
- [Bug 550: a caller sees a cancellation before the call gives its buffer back](550-a-cancellation-is-seen-too-soon.md)
- [Bug 551: a picture's hash still ended vLLM in a MultiConnector](551-a-hash-beside-another-connector.md)
- [Bug 553: a load that was given up blocked later requests](553-a-given-up-load-blocks-the-queue.md)
- [Bug 554: a default penalty kept servers apart](554-a-default-penalty-is-in-the-key.md)
- [Bug 555: a decoder missed a cached prefill of whole chunks](555-a-cached-prefill-of-whole-chunks.md)
- [Bug 560: a burst of queued hits overran its timeout](560-overdue-queued-gets.md)
- [Bug 561: a save's wait for its twin ignored its patience](561-a-twin-outlasts-patience.md)
- [Bug 562: pins that waited for the root held up plain puts](562-waiting-pins-hold-up-puts.md)
- [Bug 570: a key that began with `-h` was a call for help, and three more slips of the tool](570-a-key-like-help.md)
- [Bug 571: owners whose disks opened slowly let a backup lead](571-a-slow-disk-objected-to-no-backup.md)
- [Bug 572: a master's deleted folder counted as a disk](572-a-masters-deleted-folder.md)
- [Bug 573: a master accepted a log with a gap](573-a-log-with-a-gap.md)
- [Bug 574: a crash with kept pools emptied the disks](574-a-crash-emptied-the-disks.md)
- [Bug 580: a start before the mount gives up a last good copy](580-a-late-mount-beside-damage.md)
- [Bug 581: with every disk full, a restarted owner does not get ready](581-all-disks-full.md)
- [Bug 582: log segments go into a cover](582-a-log-in-a-cover.md)
- [Bug 583: a refused `up` deletes credentials](583-up-beside-moved-disks.md)
- [Bug 600: a full disk evicted values within their quota first](600-a-disk-evicts-within-a-quota.md)
- [Bug 601: a full disk evicted values while cleared room lay unused](601-a-disk-evicts-beside-cleared-room.md)
- [Bug 611: the owner hung up on a client with few calls in flight](611-few-calls-are-hung-up-on.md)
- [Bug 612: a twin beyond a save's first window outlasted its patience](612-a-twin-in-a-later-window.md)
- [Bug 613: Python's `get` verified a hit of any size, whatever its timeout](613-pythons-get-had-no-deadline.md)
- [Bug 620: the advised command did not end a restart that had become a drain](620-a-restart-that-nothing-ends.md)
- [Bug 621: the status page aborted a master that was out of descriptors](621-a-want-of-descriptors.md)
- [Bug 622: a worker that took the last descriptors ended the keeping of the pool](622-a-worker-ends-the-keeping.md)
- [Bug 623: a restart of all of a host's units drained its owner](623-a-restart-of-both-units.md)
- [Bug 624: of hosts with disks that were powered off, the last never went](624-the-last-host-stays-on.md)
- [Bug 630: a repair's copy was demoted while its adoption was under way](630-a-repairs-copy-is-demoted.md)
- [Bug 631: a row whose twin in memory had gone bad did not count as alone](631-a-lone-row-was-not-counted.md)
- [Bug 635: a delayed `finish` acted after nodes were told that they could go back](635-a-late-finish.md)
- [Bug 645: owners that restarted passed for a fleet that was stopping](645-a-restart-passes-for-a-shutdown.md)
- [Bug 646: a reader left a live holder for one that it knew to be silent](646-a-hedge-to-a-silent-holder.md)
- [Bug 650: a put timed out because the fleet had too many namespaces](650-a-namespace-that-cannot-come-back.md)
- [Bug 651: an idle fleet refused several batches with one tag](651-several-batches-with-one-tag.md)
- [Bug 652: a loan ended before a far link had got going](652-a-loan-on-a-far-link.md)
- [Bug 660: an heir checked only half of a kept copy's checksum](660-an-heir-checked-half-a-checksum.md)
- [Bug 661: calls still missed their maker's cancellation](661-calls-miss-a-cancellation.md)
- [Bug 662: `asyncio.shield` no longer spared a task's calls](662-a-shield-spares-no-call.md)
- [Bug 663: a server that a plugin had patched saved under a plain server's name](663-a-plugins-own-switch.md)
- [Bug 664: killed workers of 0.1 and 0.2 kept their copied slots for 30 s](664-older-workers-keep-their-rooms.md)
- [Bug 670: a needed master went once it was out of descriptors](670-a-needed-master-without-descriptors.md)
- [Bug 672: a leader that one owner could not reach stayed while another owner kept restarting](672-restarts-keep-an-unreached-leader.md)
- [Bug 673: the manual promised a call back that needs `upgrade finish`](673-no-summons-before-the-upgrade.md)
- [Bug 674: a stopped owner does not write its last witness record](674-a-stop-drops-the-last-sightings.md)
- [Bug 680: a stop that could not end filled every pool with pins](680-a-stuck-stop-fills-the-pools.md)
- [Bug 681: a rolling restart still evicts from pools that are quite full](681-restarts-of-full-pools-evict.md)
- [Bug 682: a copy that was made during the last run passed for the disk](682-a-snapshot-passes-for-the-disk.md)
- [Bug 683: an owner with a bad disk stayed if it had missed another's closing](683-a-missed-closing-holds-a-stop.md)
- [Bug 685: repairs into pools took the places of unread disks](685-repairs-displace-unread-disks.md)
- [Bug 686: a disk that was mended by a restart never got what it had missed](686-a-mended-disk-never-catches-up.md)
- [Bug 690: a task that only looked at a call freed it from its maker's timeout](690-an-onlooker-takes-a-call.md)
- [Bug 691: beside full views, a value that exceeds its buffer gives `Retry`](691-a-short-buffer-beside-full-views.md)
- [Bug 692: one tenant's open slots stopped the eviction of values that no quota protects](692-open-slots-stop-evictions.md)
- [Bug 700: after a boot, new pins took the room of pins that were only on the disk](700-new-pins-shut-old-pins-out.md)
- [Bug 701: to fit a large value, a disk evicted values within their quota](701-a-stretch-ignores-quotas.md)
- [Bug 702: a full disk that awaited `reclaim-disks` wrote no new pin](702-a-second-power-cut.md)
- [Bug 703: a power cut just after a move lost old pins](703-a-power-cut-after-a-move.md)
- [Bug 705: a backup of a stopped fleet elected on one owner's word](705-a-cold-backup-needs-one-owner.md)
- [Bug 706: of five hosts that were powered off in turn, the third never went](706-hosts-in-turn-stall-at-the-third.md)
- [Bug 707: a plain restart told of thousands of bad copies](707-evictions-told-as-bad-copies.md)
- [Bug 710: a request with an adapter waited for good](710-an-adapter-waits-for-good.md)
- [Bug 711: queued calls in tasks froze the event loop](711-calls-in-tasks-freeze-the-loop.md)
- [Bug 712: a hit ended a server that returns its routed experts](712-routed-experts-of-a-hit.md)
- [Bug 713: a model with remote code shared nothing at its first start](713-remote-code-shares-nothing.md)
- [Bug 714: SGLang returned false experts for loaded tokens](714-sglangs-experts-of-a-hit.md)
- [Bug 720: `--fresh` by hand left the unit's witness record](720-fresh-by-hand.md)
- [Bug 721: `in_one_zone` was zero while every value lay in one zone](721-uncounted-zones.md)
- [Bug 722: a keeper lingered for a minute with no pool](722-a-keeper-lingers-for-nothing.md)
- [Bug 723: after a drain that cannot end, the owner did not power off](723-a-stuck-drain-holds-the-host.md)
- [Bug 724: to format a fleet anew after a power cut leaves every disk unusable](724-formatting-after-a-power-cut.md)
- [Bug 725: the restart that should cancel a drain carried it out first](725-a-restart-carries-a-drain-out.md)
- [Bug 726: owners of two fleets shared their witness files](726-shared-witness-files.md)
- [Bug 727: heirs with kept pools and disks in doubt did not shut down](727-no-shutdown-before-the-order.md)
- [Bug 728: a power cut after a lone master got a second stopped the fleet](728-a-power-cut-after-add-master.md)
- [Bug 730: a closed disk with one damaged header was taken for a copy](730-a-damaged-header-passes-for-a-copy.md)
- [Bug 731: the simulator took an evicted value for one that a kept pool had](731-the-simulator-misses-a-victim.md)
- [Bug 735: an overload's first large frame was served whole](735-a-first-large-frame.md)
- [Bug 740: a hook on a layer was in no key](740-a-hook-is-in-no-key.md)
- [Bug 741: a variable that nothing reads parted equal servers](741-an-unread-variable-parts-servers.md)
- [Bug 745: a daemon ended when epoll took no more descriptors](745-epoll-takes-no-more.md)
- [Bug 746: an `Interruptible` that threw during a write ended its process](746-an-interruptible-that-throws.md)
- [Bug 750: the tool of 0.2 finished an upgrade to 0.3, and reported a timeout](750-an-older-tool-finishes-an-upgrade.md)
- [Bug 755: a value that was pinned after it was written had an unpinned row](755-rows-that-hide-their-pins.md)
- [Bug 756: a stop cleared pins' rows to make room, before their new rows were durable](756-a-stop-clears-the-rows-of-pins.md)
- [Bug 760: Transformers' whole cache of remote code was in the key](760-remote-code-that-uses-torch.md)
- [Bug 761: a read that was done wrote to its buffers later](761-a-done-read-writes-later.md)
- [Bug 762: `interrupt()` turned a finished prefetch into a miss](762-an-interrupt-drops-what-had-come.md)
- [Bug 763: a queued write copied without any bound](763-queued-saves-copy-everything.md)
- [Bug 764: unawaited reads held up a queue's threads](764-unawaited-reads-hold-the-threads.md)
- [Bug 765: a reset dropped saves well within their timeout](765-a-reset-drops-saves.md)
- [Bug 766: a file beside the launcher parted equal engines](766-a-stray-file-parts-engines.md)
- [Bug 770: the watchdog ended an owner whose pool was not kept](770-a-watchdog-beside-a-restarted-keeper.md)
- [Bug 771: an upgrade obeyed an old order to be fresh](771-an-old-order-to-be-fresh.md)
- [Bug 772: a delete was acknowledged before its witness record was synced](772-a-delete-outruns-two-syncs.md)
- [Bug 773: the watchdog's restart undid a fence](773-a-watchdog-undoes-a-fence.md)
- [Bug 780: older clients lost their local hits](780-older-clients-lost-their-hits.md)
- [Bug 790: a host with a full disk does not power off without masters](790-poweroff-with-full-disks.md)
- [Bug 791: one pin kept a host with a bad disk on, once the masters had gone](791-poweroff-beside-a-pin.md)
- [Bug 792: a put that was under way as the quorum went kept its holders on](792-poweroff-amid-a-put.md)
- [Bug 800: an editable library was in no key](800-an-editable-library.md)
- [Bug 802: `interrupt()` filled reused buffers](802-an-interrupt-fills-reused-buffers.md)
- [Bug 803: a clean stop voided an order to be fresh](803-a-stop-voids-an-order.md)
- [Bug 804: a second restart undid the fence after all](804-a-second-restart-undoes-a-fence.md)
- [Bug 810: another owner's bad disk held up the moves of pins](810-pins-wait-for-a-bad-disk.md)
- [Bug 811: a drained owner left with last copies though the fleet ran on](811-a-drain-ends-beside-another.md)
- [Bug 812: after a power cut, pins that were put again took their room twice](812-overwritten-pins-keep-their-room.md)
- [Bug 820: a power cut beside a large pin lost old pins](820-a-moved-pins-pages-are-reused.md)
- [Bug 821: with one late link between masters, pins passed their quota](821-a-late-link-passes-the-pin-quota.md)
- [Bug 822: a clear while pins moved gave several values one row on the disk](822-a-clear-amid-moves.md)
- [Bug 823: values that are pinned later are written beyond the limit](823-later-pins-pass-the-write-limit.md)
- [Bug 830: beside a store that was given up, vLLM stopped all requests](830-a-given-up-store-stops-vllm.md)
- [Bug 831: vLLM missed a quick restart of LMCache's server](831-a-quick-restart-of-lmcache.md)
- [Bug 832: behind LMCache, one model in two folders shared nothing](832-the-path-parts-lmcache.md)
- [Bug 833: a put that a thread has seen cancelled saves later bytes](833-a-call-from-another-thread.md)
- [Bug 834: a read misses the cancellation of an eager task](834-eager-tasks.md)
- [Bug 840: a power cut lost old values that were just being pinned](840-a-power-cut-amid-pinning.md)
- [Bug 841: a power cut just after a drain loses old unpinned values](841-a-power-cut-after-a-drain.md)
- [Bug 842: the manual's shutdown did not end amid a drain](842-a-shutdown-amid-a-drain.md)
- [Bug 843: each read that went to a task beside a large table froze the loop](843-reads-beside-a-table.md)
- [Bug 850: a pin that fits no gap between other pins is never written](850-a-pin-fits-no-gap.md)
- [Bug 860: the simulator blamed a restart for the repair of a vacancy](860-the-oracle-misses-a-vacancy.md)
- [Bug 870, which was none: `poolkv wait` does not pass once a router has left](870-wait-beside-a-departed-router.md)
- [Bug 875: an owner replaced the pool of a keeper that it could not reach](875-a-keeper-out-of-reach.md)
- [Bug 880: a read misses a `cancel` that was bound early](880-a-cancel-that-was-bound-early.md)
- [Bug 881: a read misses the cancellation of a task that got it indirectly](881-reads-in-an-iterator.md)
- [Bug 885: a failover let a held drain move pins into memory](885-a-failover-lets-a-held-drain-go.md)
- [Bug 886: after a shutdown beside bad disks, pins were never repaired](886-no-repair-beside-bad-disks.md)
- [Bug 887: with one copy, another owner's bad disk delayed a stop](887-a-bad-disk-delays-anothers-stop.md)
- [Bug 888: a stop does not end if a large pin must go among smaller ones that fit no gap](888-a-stop-among-smaller-pins.md)
- [Bug 890: counts of usage filled the masters' links](890-usage-fills-the-masters-links.md)
- [Bug 895: a moment of bad reads ended pins that were being moved](895-a-bad-read-amid-a-move.md)
- [Bug 896: unclaimed pins whose reads have failed never move](896-unreadable-pins-never-move.md)
- [Bug 901: a smaller `pool` dropped the kept pool](901-a-smaller-pool.md)
- [Bug 902: copies behind a dead data card still counted](902-a-dead-data-card.md)
- [Bug 904: a host that is full of pins reads no remote value](904-a-host-full-of-pins-reads-nothing.md)
- [Bug 905: control links that lost large packets stopped all puts](905-large-packets-to-masters.md)
- [Bugs 906, 907 and 917: renewed certificates were ignored](906-renewed-certificates.md)
- [Bugs 908 and 918: a key of another kind crashed, and a key of another role was not named](908-a-key-of-another-kind.md)
- [Bug 909: a worker that called `exec` kept its leases and its place](909-a-worker-outlives-exec.md)
- [Bug 910: only one address of a master's name was tried](910-one-address-of-a-name.md)
- [Bug 911: two fleets hid each other's alerts](911-two-fleets-alerts.md)
- [Bug 912: an extensible cache changed the keys](912-an-extensible-cache-changed-the-keys.md)
- [Bug 913: a probe of health passed for an update](913-a-probe-of-health-passed-for-an-update.md)
- [Bug 914: the hit ratio counted a prefix's miss once, and its hit once a block](914-a-miss-counts-once.md)
- [Bug 915: vLLM's connector dropped saves, and told nobody](915-saves-dropped-unseen.md)
- [Bug 916: SGLang logged nothing for `differences`](916-sglang-logs-no-facts.md)
- [Bug 919: after a reset, vLLM's connector removed blocks that were just cleared](919-removals-after-a-clear.md)
- [Bug 920: one slow link failed other hosts' saves](920-a-slow-link-fails-other-saves.md)
- [Bug 921: readers waited for relays that were cut off](921-relays-that-are-cut-off.md)
- [Bug 922: without a quorum, every call waits out its timeout](922-calls-wait-without-a-quorum.md)
- [Bug 923: a rolling restart stopped pins under a quota for 8 s](923-pins-wait-for-an-absent-owner.md)
- [Bug 924: a process's first queued call imported asyncio](924-a-queue-imports-asyncio.md)
- [Bug 925: without a quorum, saves are told to use a larger pool](925-saves-blame-the-pool.md)
- [Bug 935: a torn row released the former holder](935-a-torn-row.md)
- [Bug 945: `poolkv remove` ended last copies with no question asked](945-remove-ends-last-copies.md)
- [Bug 946: a start with `--fresh`, or without the disk setting, ended a disk's last copies](946-a-successor-leaves-its-disk-behind.md)
- [Bug 955: two containers on one host counted as two machines](955-two-containers.md)
- [Bug 956: an autoscaler's scale-down skipped the drain](956-a-scale-down.md)
- [Bug 960: a clear missed an engine that had fallen back to the default namespace](960-an-engine-in-the-default-namespace.md)
- [Bug 961: an awaited commit saved what an array wrote later](961-an-array-outlives-an-awaited-commit.md)
- [Bug 965: a value that awaited its second CRC read as missing](965-a-withheld-value-read-as-missing.md)
- [Bug 970: a hash that leaves out what a draft reads ahead](970-a-hash-that-leaves-out-the-lookahead.md)
- [Bugs 975 and 976: a changed setting at the upgrade dropped the pools of 0.3](975-976-settings-at-an-upgrade.md)
- [Bug 977: a socket in another folder hides the keeper](977-a-socket-in-another-folder.md)
- [Bug 980: an owner that was cut off went on the receipt of a lost disk](980-a-cut-off-owner-goes-on-a-lost-disk.md)
- [Bug 981: a stuck drain ended under a root that did not guard its removal](981-a-drain-ends-under-an-old-root.md)
- [Bug 982: pins stayed unreadable beside a former holder that had them](982-an-unread-disk-hides-a-former-holder.md)
- [Bug 990: a small disk evicted values within a quota before a flood's unwritten ones](990-unwritten-floods.md)
- [Bug 991: the simulator required a put where pins left no room](991-a-disk-full-of-pins.md)
- [Bug 995: an owner that was cut off went on the word of a released holder](995-a-cut-off-owner-goes-on-a-released-holder.md)
- [Bug 996: an owner without a sound disk stays if the masters went without a farewell](996-an-owner-outwaits-crashed-masters.md)
- [Bug 997: an owner that is cut off counts on a farewell, though the masters run again](997-a-farewell-outlasts-the-masters-absence.md)
- [Bug 1005: a disk whose last sync has failed is passed over for the whole drain timeout](1005-a-recovered-disk-is-passed-over-in-a-stop.md)
- [Bug 1006: an old value was lost though its disk had it](1006-an-unclaimed-row-gives-a-crc.md)
- [Bug 1040: a container hides the keeper](1040-a-hidden-keeper.md)
- [Bug 1080: a reader forgot how long it had waited for a stopped holder](1080-a-forgotten-wait.md)
- [Bug 1081: an owner paced its frames by round trips from a past fault](1081-round-trips-from-a-past-fault.md)
- [Bug 1082: news of a repair waited for the mirrors, and a stop took a last copy along](1082-news-that-waited-for-mirrors.md)
- [Bug 1100: a failover hides a block that was just written again](1100-a-failover-hides-a-rewritten-block.md)
- [Bug 1102: one late key makes its whole batch unknown](1102-a-late-key-spoils-its-batch.md)
- [Bug 1110: a link to a mirror outlasted its authority](1110-a-late-hello-outlasts-an-authority.md)
- [Bug 1111: a worker of 0.3 broke every plain link that it was lent](1111-an-older-worker-breaks-its-links.md)
- [Bug 1112: a host that is full of pins reads no hot value](1112-a-full-pool-refuses-a-hot-value.md)
- [Bug 1130: an owner that heard of mirrors before it heard of the finish aborted](1130-mirrors-before-the-format.md)
- [Bug 1131: an owner that had not heard of the finish saved what the mirrors would miss](1131-a-save-before-the-format.md)
- [Bug 1140: a renewal passed the news of a key in doubt](1140-news-of-a-key-in-doubt.md)
- [Bug 1180: a busy leader dismisses healthy mirrors](1180-busy-leader-dismisses-mirrors.md)
- [Bug 1181: one table too many costs an owner all of its tables](1181-one-table-too-many.md)
- [Bug 1240: the advice for a missing drive destroys sound copies](1240-advice-for-a-missing-drive.md)
- [Bugs 1241 and 1453: a closed drive needed `poolkv reclaim-disks`](1241-a-closed-drive-needs-an-order.md)
- [Bug 1260: rows move after the closing sync](1260-rows-move-after-the-closing-sync.md)
- [Bug 1262: an heir's record forgets its keeper's place](1262-an-heir-forgets-its-keepers-place.md)
- [Bug 1263: a value had one row while it changed drives](1263-one-row-while-a-value-moves.md)
- [Bug 1270: a get gives up while its only holder restarts](1270-a-get-gives-up-on-a-reboot.md)
- [Bug 1275: an heir whose disk opened slowly had its victims repaired](1275-repairs-of-victims-that-no-disk-had.md)
- [Bug 1290: release 0.3 did not note where its keeper was](1290-what-0-3-did-not-note.md)
- [Bug 1330: a former holder's heir disowns a value that its unread disk has](1330-a-former-holder-disowns-an-unread-row.md)
- [Bug 1401: rows that a power cut had torn counted as copies](1401-torn-rows-count.md)
- [Bug 1402: a read-back vouched for a row that nobody had read](1402-read-back-of-another-row.md)
- [Bug 1403: a stop dropped its pool for a drive that read nothing](1403-stop-beside-an-unreadable-drive.md)
- [Bug 1404: a restart let go of deleted files with last copies](1404-restart-beside-deleted-files.md)
- [Bug 1405: `poolkv remove` and `poolkv wait` counted on a dead drive](1405-removal-counts-on-a-dead-drive.md)
- [Bug 1406: a power cut lost values that had moved beside an opening disk](1406-moves-beside-an-opening-disk.md)
- [Bug 1407: the return of a disk ended the last copies on the folder that had stood in for it](1407-a-mount-ends-last-copies.md)
- [Bug 1408: after a power cut, the status's advice destroyed a sound drive](1408-advice-after-a-power-cut.md)
- [Bug 1409: a new host under a name in use ended that owner's last copies](1409-a-used-name.md)
- [Bug 1410: a removal and an orderly stop counted on each other's copy](1410-a-removal-and-a-stop.md)
- [Bug 1411: a container's own boot id dropped a kept pool](1411-a-containers-own-boot-id.md)
- [Bugs 1412 and 1413: a root of 0.3 gave last copies up](1412-1413-a-root-of-0-3.md)
- [Bug 1414: a drive that was busy or stalled was emptied by evictions](1414-a-hiccup-empties-a-drive.md)
- [Bug 1415: an owner counted as the holder of values that its pool could not serve](1415-a-pool-below-its-disks-values.md)
- [Bug 1416: a backup undid a clear that the tool had acknowledged](1416-a-backup-undoes-the-tools-clear.md)
- [Bugs 1420, 1429 and 1476: an `Interruptible` that threw mixed two values, and a nested one hid its queue's](1420-a-thrown-reservation.md)
- [Bug 1421: a short placeholder spoiled another user's picture](1421-a-short-placeholder.md)
- [Bug 1422: a client's hash replaced another's image in SGLang](1422-a-clients-hash-in-sglang.md)
- [Bug 1423: SGLang saved an old encoder's image under new weights](1423-an-old-encoding-in-sglang.md)
- [Bug 1424: two shapes of an image shared their pages in SGLang](1424-two-shapes-in-sglang.md)
- [Bug 1425: LMCache took two speeds of a video for one](1425-two-speeds-of-a-video.md)
- [Bug 1426: a patched LMCache was accepted, and shared with the tested one](1426-a-patched-lmcache.md)
- [Bug 1427: a save made a prefix common to a request that lacked it](1427-a-save-makes-a-prefix-common.md)
- [Bug 1428: a read in a late destructor used freed memory](1428-a-read-in-a-late-destructor.md)
- [Bug 1430: a streaming session ended SGLang](1430-a-streaming-session-ends-sglang.md)
- [Bug 1431: a vLLM 0.36 with another number ended at a failed call](1431-a-renumbered-vllm.md)
- [Bug 1432: a crash of LMCache's server before a load ended vLLM](1432-a-crash-of-lmcache-ends-vllm.md)
- [Bug 1433: one frame from the `operator` key ended every master](1433-one-frame-ends-every-master.md)
- [Bug 1434: an owner believed another user's keeper](1434-another-users-keeper.md)
- [Bug 1435: a lineup that repeated a mirror aborted an owner](1435-a-lineup-with-repeats.md)
- [Bug 1436: a master's proposals had no bound](1436-proposals-without-bound.md)
- [Bug 1437: links of a dropped authority outlasted the ten seconds](1437-links-outlast-their-authority.md)
- [Bug 1440: deep batches of puts collapsed the fleet](1440-deep-batches-of-puts.md)
- [Bug 1442: a save that had stood in line sent all its blocks again](1442-a-save-that-stood-in-line.md)
- [Bugs 1443 and N27: calls waited for the scheduler's ticks beside busy cores](1443-yields-and-batches.md)
- [Bug 1444: in a busy shard with late mirrors, saves of old blocks were refused](1444-saves-of-old-blocks-in-a-busy-shard.md)
- [Bug 1451: a drive whose first sync failed was never emptied](1451-a-drive-that-never-syncs-is-never-emptied.md)
- [Bugs 1452 and 1454: a drive whose label lagged passed for an old copy](1452-a-lagging-label-passes-for-an-old-copy.md)
- [Bug 1455, and the rest of 946: a new disk took copies before the root knew of it](1455-copies-before-the-first-mark.md)
- [Bug 1456: once the index could not grow, every later sync failed](1456-index-that-cannot-grow.md)
- [Bug 1457: a drain never ended, though another disk had every pin](1457-a-drain-beside-an-owner-without-a-disk.md)
- [Bug 1460: owners with disks that once shared a host stayed one machine for good](1460-one-machine-for-good.md)
- [Bug 1466: one drive was written at the limit of all](1466-one-debt-for-all-drives.md)
- [Bug 1471: `erase-disks` refused the id that the status gave](1471-erase-disks-refuses-the-id.md)
- [Bug 1472: the status was healthy while a host could put and delete nothing](1472-healthy-with-a-full-state-dir.md)
- [Bug 1474: printed commands did not quote folders](1474-unquoted-folders.md)
- [Bug 1475: a drive's folder could spoil the metrics and the log](1475-a-drives-name.md)
- [Bug 1478: a stopped owner delayed every request's first token](1478-a-stopped-owner-delays-requests.md)
- [Bug 1479: the connector's warnings bypassed vLLM's log](1479-warnings-bypass-vllms-log.md)
- [Bug 1480: the model's path parted SGLang's prompts with images](1480-the-path-parts-sglangs-images.md)
- [Bug 1481: no declaration covered a release of Transformers](1481-no-declaration-covers-transformers.md)
- [Bug 1482: `--max-model-len` parted the tier's servers](1482-the-length-parts-the-tier.md)
- [Bug 1483: `qualify` failed a sound build in its own environment](1483-qualify-fails-a-sound-build.md)
- [Bug 1515: a session's branch spoiled another's chat](1515-a-sessions-branch.md)
- [Bug 1516: a client's positions spoiled a prompt of text](1516-a-clients-positions.md)
- [Bug 1518: a strided PyArrow tensor was saved as other bytes](1518-an-exporter-that-ignores-flags.md)
- [Bug 1519: an abort of a request for LMCache's statistics ended vLLM](1519-an-abort-with-statistics.md)
- [Bug 1520: a zero as a request's transfer parameters ended vLLM](1520-a-zero-as-parameters.md)
- [Bug 1521: a queued call that found no memory aborted its process](1521-a-queued-call-without-memory.md)
- [Bug 1522: a reload parted servers whose layers have biases](1522-a-reload-parts-layers-with-biases.md)
- [Bug 1530: disks of 0.2 had no guard](1530-disks-of-0-2-have-no-guard.md)
- [Bugs 1531 and 1535: owners erased their disks for a founding that nobody had meant](1531-a-founding-erases-every-disk.md)
- [Bugs 1532 and 1533: repairs and drains evicted beside a disk that had room](1532-repairs-evict-beside-a-disk-with-room.md)
- [Bug 1536: `poolkv recover` ignored `POOLKV_FLEET`](1536-recover-ignores-the-fleet.md)
- [Bug 1537: a repeated `namespace remove` was refused while its values were served](1537-a-repeated-removal.md)
- [Bug 1560: a client's malformed pictures spoiled a sound one](1560-rows-moved-between-pictures.md)
- [Bug 1561: a request asked for the chunks of another with the same id](1561-a-reused-id-in-lmcache.md)
- [Bug 1562: an input with no tokens was in no page's hash](1562-an-input-with-no-tokens.md)
- [Bug 1563: a client could give the salt that stood for another's arguments](1563-a-derived-salt.md)
- [Bug 1564: a partial rollback shared under a declaration](1564-a-partial-rollback-shares.md)
- [Bug 1565: a patch to some files that we rely on needed no qualification](1565-parts-that-were-left-out.md)
- [Bug 1600: a master's stall passed for the silence of old daemons](1600-a-stall-passes-for-silence.md)
- [Bug 1601: the status did not say that old daemons held the way up](1601-the-status-hides-the-format.md)
- [Bugs 1617 and 1618: the restart after a late mount became a drain](1617-restart-after-a-late-mount.md)
- [Bug 1620: empty values vouched for a dead drive](1620-empty-values-vouch.md)
- [Bug 1630: a refused namesake got in at the owner's next restart](1630-a-namesake-lies-in-wait.md)
- [Bug 1631: an old value was settled on its one bad copy](1631-an-old-value-settled-on-one-copy.md)
- [Bug 1633: a namesake with a blank disk locked a stopped owner out](1633-a-namesake-locks-a-stopped-owner-out.md)
- [Bug 1634: after a power cut, a host's second container waited](1634-a-rebooted-hosts-second-container.md)
- [Bug 1636: the status does not show a wait at the gate (still open, without a test)](1636-the-status-omits-a-wait-at-the-gate.md)
- [Bug 1637: the advice to reboot owners of a false fleet hung](1637-a-reboot-hangs-in-a-false-fleet.md)
- [Bug 1645: an adapter's head renamed the base model](1645-an-adapters-head-renamed-the-base-model.md)
- [Bug 1646: a neighbour's rows spoiled a picture on SGLang](1646-a-neighbours-rows-spoiled-a-picture-on-sglang.md)
- [Bug K1: a start before the disk was mounted gave its values up](K1-a-start-before-the-mount.md)
- [Bug K3: stops evicted values for copies that were about to come back](K3-drains-evict.md)
- [Bug K4: a kill during a slide lost the copy, and a deleted socket the pool](K4-a-kill-during-a-slide.md)
- [Bug K5: pins that lay in one tier only](K5-pins-in-one-tier.md)
- [Bug K6: a value was lost though a cache had it](K6-a-good-cache-of-a-lost-value.md)
- [Bug K7: a long crash loop lost values](K7-a-long-crash-loop.md)
- [K8: a clock killed an owner that stayed for last copies](K8-a-clock-ends-last-copies.md)
- [Bug K9: a former fleet's masters captured owners](K9-a-former-fleet-captures-owners.md)
- [Bug K10: a dead worker's device wrote into another value](K10-a-dead-workers-device.md)
- [Bug K11: two histories had one term span](K11-two-histories-with-one-term-span.md)
- [Bug K12: whatever nobody had thought of was left out of the keys](K12-unjudged-settings.md)
- [Bug K13: pages that no step had written could be saved](K13-unwritten-pages.md)
- [Bug K14: a clear just after an upgrade missed some of an engine's processes](K14-a-clear-after-an-upgrade.md)
- [Bug K15: a call missed the cancellation of the task that it was handed to](K15-a-call-that-misses-its-cancellation.md)
- [Bug K16: values that end in their own CRC32C share one checksum](K16-values-that-share-a-checksum.md)
- [Bug K17: `poolkv reclaim-disks` on a backup brought deleted values back](K17-reclaim-disks-on-a-backup.md)
- [Bug K18: a save counted on a load that began before it](K18-a-save-joins-a-load.md)
- [K19: owners cannot vouch for a master's disk](K19-owners-cannot-vouch-for-a-disk.md)
- [Bug K20: a stalled LMCache server held a request without limit](K20-a-stalled-lmcache-server.md)
- [Bug K21: SGLang's scheduler waited for a clear, and a short hit could crash Mllama](K21-sglangs-clear-and-mllama.md)
- [K22: a drain waited a minute for an awaited holder](K22-a-drain-waits-for-an-awaited-holder.md)
- [K24: a fleet with credentials sent its values in the clear](K24-values-in-the-clear.md)
- [Bug K26: whoever could read a disk's folder could lock its owner out](K26-a-lock-on-the-disks-folder.md)
- [K27: a master that lies could crash another](K27-a-lying-master.md)
- [Bug K29: copies on a hung disk counted](K29-copies-on-a-hung-disk.md)
- [Bug K33: after a restart the status blamed a roll call, or sound owners](K33-blame-after-a-restart.md)
- [Bug K47: a lone request blocked vLLM's scheduler, and a test allowed for it](K47-a-lone-request-blocked-the-scheduler.md)
- [K48: the simulator's reads took a second after the loss of a zone](K48-a-lost-zone-beside-a-bad-disk.md)
- [K50: signals that no operator had meant ended daemons](K50-signals-from-nobody.md)
- [Bug K53: the status called groups lost that were not](K53-groups-falsely-called-lost.md)
- [Bug K55: `kept-storm` could end without a verdict](K55-a-storm-without-a-verdict.md)
- [Bug K60: a rotten copy stayed on a disk](K60-a-slow-scrub.md)
- [Bug N1: `--fresh` dropped a kept pool with its last copies](N1-fresh-drops-a-kept-pool.md)
- [N32: the fuzzer of the disk's index had its own rule for bounds](N32-the-index-fuzzers-own-rule.md)
- [Bug N6: `erase-disks` left the values' bytes on the disk](N6-erased-disks-keep-their-bytes.md)
- [N7: a sealed link kept its keys for life](N7-keys-for-life.md)
- [N8: relays waited for each other in a circle](N8-relays-in-a-circle.md)
- [A passing failure of DNS ends an owner for good](advertise-and-dns.md)
- [A burst of tiny pulls failed healthy links](burst-of-tiny-pulls.md)
- [`under_replicated` counted copies](copies-counted-as-values.md)
- [Calls that copy failed while views filled the budget](copies-with-a-full-budget.md)
- [An owner could have a newcomer drained](heartbeat-for-a-newcomer.md)
- [A master's lap overran its limit within one frame](lap-overruns-within-a-frame.md)
- [The simulator's late drain](late-drain-in-the-simulator.md)
- [A call with 200,000 keys overran its timeout](long-batch-overruns-its-timeout.md)
- [A handover failed if one frame was lost](lost-handover.md)
- [Three snippets of the manual failed as printed](manual-three-snippets.md)
- [N11: a stop waited for a copy that it could not save](n11-stay-that-saves-nothing.md)
- [An order that has worked reports a failure](order-reports-failure.md)
- [A passing read error cost a master its disk](read-error-taken-for-damage.md)
- [A second reset gave out incarnations again](reset-reuses-incarnations.md)
- [SGLang's call to clear its storage reported success, and cleared nothing](sglang-clear.md)
- [Sliding an empty value gave memmove a null pointer](sliding-an-empty-value.md)
- [A stalled LMCache server stored another request's pages](stalled-lmcache-server.md)
- [The tool took a stray master for the fleet](tool-believes-a-stray-master.md)
