// Proof that the checks can fail: a test build switches one safety mechanism off, and expects the
// tests to notice. In every other build `enforced` is the constant true.
#pragma once

namespace poolkv {

enum class Safeguard {
  kNone,
  kAwaitRevocations,  // A change is visible only after every holder has confirmed.
  kAwaitOldLeases,    // A new leader waits out its predecessor's serving leases.
  kLeaderLease,       // Only a leader that is sure of its place answers.
  kVoidOldEpochs,     // Grants end with their epoch.
  kFreshNotFound,     // A get never takes not-found from a lookup that was sent before it.
  kAwaitAllCopies,    // A put commits only with its R-th copy in place.
  kApplyOnce,         // A retried write applies once.
  kKeepUndecided,     // A copy stays until the shard has decided its put.
  kCheckIncarnation,  // A commit that names a fenced incarnation is refused.
  kCheckRoute,        // A source sends only the very value that was asked for.
  kHonourReadLeases,  // Leased bytes are not freed.
  kWithholdVote,      // A restarted master does not vote until it has caught up.
  kScrub,             // Every copy is checked against its checksum now and then.
  kDisown,            // A holder without a good copy comes off the record.
  kKeepDismissed,     // A dismissed holder is told of the value's end, whatever it has given up.
  kCompareHoldings,   // A saved copy gets its grant back only if the leader's sums bear it out,
  kAwaitInDoubt,      // and its revocation is awaited even while the new leader doubts the key.
  // Leases that are paused, kept or shortened.
  kRevokeToPaused,   // An owner whose lease has paused is still sent every revocation.
  kAwaitKeptLeases,  // A renewal ends no wait for an earlier lease that its owner keeps.
  kShortenUnsure,    // An unsure leader renews only as far as its last sure moment allowed.
  // Lanes.
  kSpareNamedStripes,        // A link thread reads no stripe that the writer has named.
  kEmptyLanesFirst,          // The writer enters every grant before it changes a stripe.
  kLeaveTombstonesToWriter,  // Only it answers for a key that has a tombstone.
  kReadNoticesFirst,         // A link thread reads its notices before it answers.
  kKeepOrderInLanes,         // No Forget passes a later grant.
  kTimePostedRevocations,    // A revocation or a fence is timed from when it was posted.
  kEndRunsFirst,             // No other message to its owner passes a run that is being gathered.
  // Direct reads.
  kFreshFound,   // Without a grant, a read takes no record from a lookup that was sent before it.
  kEndLoans,     // A worker believes no bytes after its loan's end,
  kFenceLoans,   // nor once its owner has heard of another fence.
  kCheckSeals,   // Nothing of a sealed chunk is taken unless its tag is right.
  kKeyEachLoan,  // A loan's key opens no other bytes.
  kLendWithinLease,  // A loan ends within the transfer's lease.
  kJudgeHints,       // A holder follows a hint only as it would allow a local hit.
  // Links.
  kRenewTlsKeys,  // No TLS key protects more records than its cipher allows.
  // Writes that find a value.
  kAskHolders,      // One that leaves it is acknowledged only on the word of every holder,
  kVerifyBytes,     // who has read its copy again.
  kKeepPinned,      // `if_absent` never ends a pinned value,
  kEvictToReplace,  // and ends another only as an eviction.
  // Which disk is a master.
  kNewDiskNewId,       // An empty disk never stands for the one that it replaces.
  kRetireForGood,      // A disk that has been succeeded never gets its name back.
  kSuccessorFirst,     // A predecessor keeps its vote until its successor shares it,
  kOneVoteForAName,    // and the loss of both is that of one vote.
  kLeaveAsLearner,     // A voter becomes a learner before it is removed.
  kSealChanges,        // A change of voters is followed by an entry, and is not over before that.
  kShareCommits,       // A replica without a leader applies a change that another has applied.
  kFenceOldRuns,       // Of two copies of one disk, only the later process is heeded.
  kDoubtOldPlacement,  // No leader changes its voters by a map that is older than its roster.
  kLendToLagging,      // A leader lends its group to a voter that can bring a member up to date.
  kRestFailedTargets,  // A transfer target that has failed to take over is held down.
  // The roll call.
  kAwaitEveryVoter,    // Masters that restart elect nobody until every voter has answered,
  kAwaitOwners,        // most of their owners have checked in,
  kAwaitSilentOwners,  // counting those that were silent,
  kAwaitSeenEntries,   // and in every group some log has all that those have seen.
  kCountEmptyDisks,    // A group stops unless a majority of its voters can vouch for their logs.
  // Orders to recover.
  kHearEveryMaster,     // None is taken while a master is neither linked nor named as gone,
  kAskOwnersToRecover,  // nor while an owner hears a disk that is not linked.
  kHearLinkedMasters,   // A voter is given up only in a census that includes every linked master.
  kAbortAfterReset,     // A write is not sent again to a shard that release 0.1 has reset.
  // Backups that can elect a leader.
  kOwnersWitness,      // An owner takes nothing from a history that lacks a change id which it has
                       // seen,
  kMastersWitness,     // and nor does a master.
  kReplaceFalseLog,    // A log that lacks its new leader's change id is replaced, and never
                       // continued.
  kWitnessCommits,     // A log that lacks an entry which an owner has seen committed does not lead.
  kRefuteFalsePast,    // One that has applied what its leader lacks is never continued.
  kKeepWitnessRecord,  // An owner that restarts empty is still a witness.
  kAbstainWhileOpening,  // No roll call counts it before its disk has opened,
  kAbstainWhileUnread,   // and its witness record is read.
  kSaltTermSpans,        // Two leaders of one term never begin with the same entry.
  kKeepApplied,          // No replica gives up an entry that it has applied.
  kSuspectDisks,         // An owner uses no group of a master that may be a backup in another.
  kSuspectAll,           // It uses no master at all once most of a group's voters seem to be.
  kRememberBackups,      // The first right disk clears none of those.
  kRecordCommits,        // A disk says that an idle group's last proposal is committed.
  kDoubtForgotten,       // A term span that a commit history no longer lists is one that it lacks.
  kOutbidBackups,        // A leader goes beyond any term that owners have heard from backups.
  kDoubtFalseRoot,  // A root that lacks what has been seen retires no disk, and fences no owner.
  // Who knows which owners are alive.
  kLeadInStep,           // A master that has lost touch with the root's leader gives up its shards.
  kFetchRelayedRosters,  // Those that it keeps hear of the members through an owner.
  kStoreWithLease,       // An owner takes no copies for a shard that it alone cannot hear.
  kReadyWhenWhole,       // It is ready only once its predecessor's copies have been made again,
  kKeepLastCopies,       // and outstays its drain's timeout while it has a value's last copy.
  kAwaitFence,           // A fence is said to hold only once the fenced owner's leases are over.
  // A stopping owner counts on another holder
  kLeaveOnCurrentRecords,  // only while it would hear of that holder's dismissal,
  kVerifyBeforeLeaving,    // and only once that one has read its copy.
  // Kept pools.
  kReclaimOwnValue,      // A claim counts only for the very value that the record names,
  kReclaimOwnPlace,      // and only for the place of an awaited predecessor.
  kCheckBeforeReclaim,   // An heir reads a copy before it claims it.
  kAwaitHeirs,           // A value is not lost while one of its holders is awaited,
  kAwaitLastClaim,       // which lasts until the heir has heard the answer to its last claim.
  kInheritOwnPool,       // Only a run with its predecessor's pool is an heir,
  kDisinheritRemoved,    // and not if that owner was removed.
  kKeepObservedCommits,  // An heir is a witness of all that its predecessors have seen.
  kVoidBeforeResigning,  // An owner gives up a lease only when its workers cannot use it.
  // A pool that outlives its owner.
  kClearEndedRows,       // The table ceases to list a value before its revocation is confirmed.
  kOutlastOldIndex,      // The successor changes no room while the old index may give hits,
  kOutlastOldTransfers,  // while a receiver may believe what is sent from it,
  kKeepOldReservations,  // or while a former worker may write to it.
  // An owner's disk.
  kCheckLoads,         // Bytes from it count only if they match their row's hash.
  kRevokeOnDisk,       // A revocation ends the copy there too,
  kClearOnDisk,        // as does a clear,
  kClearDiskRows,      // and the row of a copy that has ended is cleared.
  kVoidDiskGrants,     // A loaded copy has a grant only if the disk's has one in this epoch.
  kAbandonOverdue,     // A load that is given up no longer writes to the pool.
  kHoldBusyPages,      // Pages are not used again while the drive may touch them.
  kDropOnlyWritten,    // A saved copy leaves memory without a commit only once it is on the disk,
  kEvictDiskByCommit,  // and never leaves the disk without one.
  kSpareSlowDisks,     // Late writes alone hold up no load.
  kScrubDisk,          // Every copy there is checked now and then.
  kChargeUnwritten,    // A copy that is only in memory has its room there,
  kLiftCharge,         // but a disk that has failed holds up no put.
  kReserveForPins,     // Nothing new takes the pool's room for pins that are only on the disk.
  kYieldFoundRows,     // Unclaimed rows give way to a pin,
  kSpareFoundPins,     // once their shard has said that they are none.
  kDoubtFailedSyncs,   // What a failed sync has covered is read back.
  kTrustDiskAgain,     // The disk is then as good as before.
  // Whether a row can be counted on.
  kCheckUnsyncedRows,  // The rows that no label covers are read when their drive opens.
  kCountNoBadRows,     // None counts that has failed its read, or whose drive is lost,
  kProveAfterErrors,   // or that has not been read since its drive erred.
  kProbeAfterErrors,   // Any error has the drive read,
  kReportFailedReads,  // and the masters hear at once if that fails.
  kGuardRestarts,      // No restart leaves copies to files that the next run would not find.
  kAwaitSlowDisks,     // A new holder whose disk is only slow releases no former one.
  // A value that moves from disk to disk.
  kRetainFormers,       // A holder that is replaced stays a former one,
  kAwaitSync,           // until its successor's row is durable,
  kProveInheritedRows,  // as a row that it has inherited is only once it has been read,
  kAwaitEveryPlace,     // and that of every other new holder,
  kRetainForPins,       // and for a pin even if they cannot write it.
  kRetainUntilTold,     // A record without its owner does not end a row,
  kClaimFormerRows,     // and a former holder asks again in each epoch.
  kInheritAsFormer,     // Its heir becomes one,
  kFallBackToFormers,   // and either takes the place of holders that are all gone.
  kReinstateFormers,    // One that runs also takes the place of a disk that cannot be read.
  // Which copies count.
  kOutwaitSilentDisks,  // No copy is given up because its disk hangs,
  kEndOnlyMismatches,   // or gives an error.
  kMendUnreadable,      // One that stays unreadable is replaced from another holder,
  kGiveWayToSaves,      // and holds up no save of an unpinned value.
  kVerifyAfterJoining,  // No save counts on a load that began before it.
  kCountOnlyReadable,   // Copies on a disk that does not read are missing,
  kSparePools,          // but repair fills no pool with a disk's values.
  kSpareSoundCopies,    // A bad disk ends no value that another holder can keep.
  kSpareSilentCopies,   // That one may be silent.
  kFillNewDisk,         // Nor does a new disk behind a kept pool end any,
  kHandBackCopies,      // or one that has yet to be read,
  kLeaveToFoundRows,    // or to be claimed.
  kShedUnwritten,       // But no repair waits for the sake of a value that is on no disk.
  kCountMachines,       // Two copies on one machine count as one,
  kGroupByKernel,       // and owners that share a kernel are on one machine.
  kNameMachinesAnew,    // An heir does not keep the name of its predecessor's.
  kCountOnlyReachable,  // Copies that hardly any owner can reach are missing,
  kSpareHalves,         // but not those that half of them can.
  // Peers with bad links.
  kPassTricklers,     // A put asks another owner in place of one that pulls far too slowly.
  kHideCutOffRelays,  // No reader is sent to a relay that it cannot reach.
  // A disk that outlives its owner.
  kDoubtUnclosedDisk,     // After a roll call only an order reclaims a disk that was not closed,
  kDoubtOldDisk,          // or not by the last run.
  kKeepDoubt,             // No restart ends that doubt.
  kKeepRowsOfPool,        // It costs no row of a value that the pool has kept.
  kAwaitUnreadDisk,       // A disk that cannot be read may still have last copies,
  kAwaitBesideNewDrives,  // even while another is used in its place.
  kCheckDiskWriter,       // Only the disk of an awaited run ends that wait,
  kListUnknownDrives,     // and any other's label says that it lacks that one.
  kMarkBeforeWriting,     // A new disk takes no copy until the root knows of it.
  kRememberUnbrokenRuns,  // No run vouches for a missing drive beyond one that may have forgotten.
  kTellOfUnusedDisk,      // No heir looks for the disk of a run that had none.
  kCheckDiskMark,         // A disk with fewer syncs than the masters know of is an old copy.
  kMarkOnShards,          // Any shard commits those marks, so none is lost with the root,
  kAwaitEveryMark,        // and an heir gives nothing up before it has heard each shard's,
  kKeepUnconfirmed,       // however often it restarts meanwhile.
  kYieldOnlyHeldAddresses,  // A fleet is replaced only at addresses that it has had,
  kEraseOnlyNamedFleets,    // and its disks are erased only if an order has named it.
  kAwaitWitness,            // A write that the witness record lacks is not acknowledged.
  kSyncOnlyInPlace,         // A sync fails if the next run would not find the files.
  kWriteOutBeforeGoing,     // An owner leaves its values to its disk only when they are all there,
  kMovePinsAtShutdown,      // and its pins only if no other machine takes them.
  kReadBackForOthers,       // No owner counts on a closed disk for a copy that was not read first.
  kReadBackForAbsent,       // That is all that it shares with a holder which does not answer,
  kNoteLateRepairs,         // but for what repair has brought that one since.
  kWriteInLaps,             // What has found no room on that disk is tried again.
  kClaimTwinsAtShutdown,    // A disk that is in doubt holds up no shutdown.
  kWriteUndecided,          // A stop writes undecided copies too.
  // Last copies. Short of force, the root gives up none
  kGuardRemovals,         // for an order,
  kGuardLeftDisks,        // or for a successor that leaves a disk behind,
  kGuardUsedNames,        // or that would fence a run which still answers,
  kGuardFormerCopies,     // even if it is a former holder's.
  kCountAgain,            // A count begins again when an owner ceases to be live,
  kProveHoldersAlive,     // and passes only once every holder has shown that it still runs.
  kDoubtUnwritableDisks,  // It counts on no disk that takes no writes.
  kStopOnlyOnceKnown,     // No owner goes on another's word while the root may count on it.
  kSaveBeforeForce,       // Even force spares a running owner that could save copies.
  kWitnessClears,         // The tool's clear is acknowledged only once a witness record has it.
  kHearEveryWitness,  // No disk is reclaimed by order while an owner has yet to check the masters.
  // The room of pins.
  kAwaitEveryDebt,  // An heir counts on no shard that has yet to say what it owes.
  kAgreeToPins,     // Each holder agrees to a pin before it is committed.
  kLimitPins,       // New pins leave room for those of the largest machine.
  // What stops and repairs may cost the others.
  kExpectStoppedBack,  // An owner that may be restarting crowds no pool with pins that cannot fit.
  kEvictForCopies,     // A stop leaves every value all its copies, even in a full fleet.
  kSpareRoomFirst,     // A drain evicts only what has room nowhere.
  kGrantOnlyToListed,  // Room for pins goes only to owners that a new leader would wait for.
  kEvictByQuota,       // Namespaces go in the order of their quotas,
  kCountUndecided,     // which their undecided puts count towards.
  kHearDrainsFirst,    // No drain crowds a pool by figures that are older than it.
  kCrowdOnlyToEnd,     // No drain fills pools with pins unless it can end.
  kMakeWayWhenStuck,   // Owners that cannot stop take the last copies of the oldest.
  kRepairInTurns,      // A source sends few repairs at once.
  // Clears.
  kFreshClear,              // A clear counts only one that the root has committed after it began,
  kAwaitEveryShard,         // and is acknowledged only once it holds in every shard.
  kAwaitClears,             // It holds once every owner has confirmed it, or has lost its lease.
  kWithholdCleared,         // Until then no leader tells of the values that it has ended,
  kLeaveClearedToWriter,    // nor does a link thread,
  kAbstainInClears,         // nor a voter,
  kSweepOnlySettled,        // and their records stay.
  kAbstainBeforeClears,     // A voter abstains for a clear that it has yet to apply.
  kTellClearsAgain,         // Every epoch begins with the current generations.
  kVoidClearedGrants,       // Grants end with their generation,
  kSuspendHits,             // and workers take no hits until those copies are unpublished.
  kJudgeHitsByEntry,        // That goes by the entry's id, since a removed name may get another.
  kRefuseRemovedNamespace,  // No value is saved under an id that its namespace has lost.
  // Clients.
  kRecheckHits,       // A hit counts only if its entry is still valid once it has been claimed,
  kRecheckUnleased,   // and a copy without a lease only if that is so once it has been made.
  kVerifyReads,       // A client gives only bytes that match their checksum,
  kCompareBothCrcs,   // in both of its halves,
  kDistrustInPlace,   // and trusts no view of a value that was written in place.
  kQuarantineWrites,  // A room that a device may write to outlasts its worker.
  kEndAtExec,         // Its other leases and its place end with its program, and not only with its
                      // process.
  kWithholdLeases,    // A copy beside a full budget is leased nothing that the index shows.
  kHideFromOlder,     // A client of release 0.1 takes no hit before it is refused.
  // Upgrades.
  kDecideBeforeRising,  // No master raises its format before the root has committed that all will.
  kCompareOldCopies,    // A value gets its second CRC only if its holders agree on that,
  kWithholdOldValues,   // and is not served before.
  // Mirrors.
  kMirrorNeedsLease,         // A mirror answers only under a serving lease,
  kMirrorNeedsWholeTable,    // and from a whole table.
  kMirrorTellsEarlierLease,  // Its renewals say while that lease is an earlier leader's.
  kMirrorVoidsEpoch,         // It keeps none from the same leader.
  kDropDismissedTable,       // It drops a table before it confirms its dismissal.
  kMirrorHidesFenced,        // It names no fenced holder.
  kMirrorReportsUses,        // It tells the leader what was read.
  kMirrorChecksGeneration,   // It gives no cleared record,
  kMirrorKnowsFences,        // and no answer unless it knows every fence.
  kAskMirrorsUnderLease,     // A reader asks only under a lease of its own.
  kMissNeedsWholeLineup,     // It takes a miss only from all mirrors of its lineup,
  kMissNeedsOneLineup,       // and only if they name that lineup.
  kMirrorsMissIsInexact,     // Even then it is no not-found.
  kFreshMirrorAnswer,        // A read takes only answers that were asked for after it began.
  kLeaveCrowdsToLeader,      // Mirrors send only a few hosts to fetch one value into their pools.
  kProbeQuietMasters,        // A leader that stops is found out though no lookup waits for it.
  kListOnlySettled,          // A leader lists no record whose key is unsettled,
  kWithholdUnsettled,        // and has the mirrors abstain on it.
  kAwaitMirrors,             // An ended value's key is unsettled while any mirror may give it,
  kAwaitDismissedMirror,     // even one that has been dismissed.
  kAwaitFirstMirror,         // A put is answered only once its lineup cannot miss it,
  kAwaitInheritedMirrors,    // under an earlier leader's lease either,
  kRetireFormerLineup,       // nor the lineup before that.
  kSaveOnlyCovered,          // A save counts on another's value only then.
  kLogSettling,              // A rewritten key is acknowledged once its settling is in the log.
  kTellHoldersAtOnce,        // News of a record's holders waits for no mirror.
  kLapseUntoldHolders,       // If it waits for a doubt to end, the holders' epochs end.
  kResumeFromSettled,        // A mirror resumes from before every unsettled key,
  kResumeOnlySameLog,        // and only in the history that it has followed.
  // Several drives.
  kAwaitEveryDrive,       // An heir awaits each drive that the newest label lists,
  kCheckEachDrive,        // and takes no old copy for it.
  kListNewDrives,         // A new drive takes no copy until an older one lists it.
  kCloseWithLists,        // A closed drive's label has the other drives' last writes.
  kEmptyLostDrives,       // The copies of a drive that is lost are fetched again.
  kDoubtMendingOwners,    // Until then, no removal counts on their owner.
  kBearWithAilingDrives,  // A drive's hiccup takes no room from the disk,
  kEvictOnlyChargedRows,  // and the rows of one that is out of service are no victims.
  // Quorum reads.
  kGiveUpWithoutQuorum,  // No call whose caller can recompute waits for masters that are gone.
  kAbstainUnapplied,     // A replica abstains while an entry that it has not applied names the key,
  kAbstainUnsettled,     // while the key has a tombstone,
  kAbstainBelowFloor,    // and until it has applied its floor.
  kApplyFirst,           // It applies what it knows to be committed before it sends anything.
  kQuorumMajority,       // It takes a majority,
  kQuorumMembers,        // of answers that name the same voters,
  kQuorumRuns,           // and the same processes under their names,
  kQuorumTerm,           // and have applied something of the latest term that the owner knows.
  kFreshQuorum,          // A get takes only answers that were asked for after it began.
};

#ifdef POOLKV_SABOTAGE
// The one that $POOLKV_WITHOUT names, as in POOLKV_WITHOUT=await-revocations.
Safeguard sabotaged();
#else
constexpr Safeguard sabotaged() {
  return Safeguard::kNone;
}
#endif

inline bool enforced(Safeguard safeguard) {
  return safeguard != sabotaged();
}

}  // namespace poolkv
