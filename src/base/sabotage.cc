#include "base/sabotage.h"

#include <cstdlib>
#include <map>
#include <string_view>

#include "base/check.h"

namespace poolkv {
namespace {

Safeguard named(std::string_view name) {
  const std::map<std::string_view, Safeguard> safeguards{
      {"await-revocations", Safeguard::kAwaitRevocations},
      {"await-old-leases", Safeguard::kAwaitOldLeases},
      {"leader-lease", Safeguard::kLeaderLease},
      {"void-old-epochs", Safeguard::kVoidOldEpochs},
      {"fresh-not-found", Safeguard::kFreshNotFound},
      {"await-all-copies", Safeguard::kAwaitAllCopies},
      {"apply-once", Safeguard::kApplyOnce},
      {"keep-undecided", Safeguard::kKeepUndecided},
      {"check-incarnation", Safeguard::kCheckIncarnation},
      {"check-route", Safeguard::kCheckRoute},
      {"spare-named-stripes", Safeguard::kSpareNamedStripes},
      {"empty-lanes-first", Safeguard::kEmptyLanesFirst},
      {"leave-tombstones-to-writer", Safeguard::kLeaveTombstonesToWriter},
      {"read-notices-first", Safeguard::kReadNoticesFirst},
      {"keep-order-in-lanes", Safeguard::kKeepOrderInLanes},
      {"time-posted-revocations", Safeguard::kTimePostedRevocations},
      {"fresh-found", Safeguard::kFreshFound},
      {"end-loans", Safeguard::kEndLoans},
      {"fence-loans", Safeguard::kFenceLoans},
      {"lend-within-lease", Safeguard::kLendWithinLease},
      {"judge-hints", Safeguard::kJudgeHints},
      {"honour-read-leases", Safeguard::kHonourReadLeases},
      {"clear-ended-rows", Safeguard::kClearEndedRows},
      {"outlast-old-index", Safeguard::kOutlastOldIndex},
      {"outlast-old-transfers", Safeguard::kOutlastOldTransfers},
      {"keep-old-reservations", Safeguard::kKeepOldReservations},
      {"withhold-vote", Safeguard::kWithholdVote},
      {"scrub", Safeguard::kScrub},
      {"disown", Safeguard::kDisown},
      {"keep-former-holders", Safeguard::kKeepFormerHolders},
      {"compare-holdings", Safeguard::kCompareHoldings},
      {"await-in-doubt", Safeguard::kAwaitInDoubt},
      {"ask-holders", Safeguard::kAskHolders},
      {"verify-bytes", Safeguard::kVerifyBytes},
      {"keep-pinned", Safeguard::kKeepPinned},
      {"evict-to-replace", Safeguard::kEvictToReplace},
      {"reclaim-own-value", Safeguard::kReclaimOwnValue},
      {"reclaim-own-place", Safeguard::kReclaimOwnPlace},
      {"check-before-reclaim", Safeguard::kCheckBeforeReclaim},
      {"await-heirs", Safeguard::kAwaitHeirs},
      {"await-last-claim", Safeguard::kAwaitLastClaim},
      {"inherit-own-pool", Safeguard::kInheritOwnPool},
      {"disinherit-removed", Safeguard::kDisinheritRemoved},
      {"keep-observed-commits", Safeguard::kKeepObservedCommits},
      {"void-before-resigning", Safeguard::kVoidBeforeResigning},
      {"fresh-clear", Safeguard::kFreshClear},
      {"await-every-shard", Safeguard::kAwaitEveryShard},
      {"await-clears", Safeguard::kAwaitClears},
      {"withhold-cleared", Safeguard::kWithholdCleared},
      {"leave-cleared-to-writer", Safeguard::kLeaveClearedToWriter},
      {"abstain-in-clears", Safeguard::kAbstainInClears},
      {"sweep-only-settled", Safeguard::kSweepOnlySettled},
      {"abstain-before-clears", Safeguard::kAbstainBeforeClears},
      {"tell-clears-again", Safeguard::kTellClearsAgain},
      {"void-cleared-grants", Safeguard::kVoidClearedGrants},
      {"suspend-hits", Safeguard::kSuspendHits},
      {"refuse-removed-namespace", Safeguard::kRefuseRemovedNamespace},
      {"abstain-unapplied", Safeguard::kAbstainUnapplied},
      {"abstain-unsettled", Safeguard::kAbstainUnsettled},
      {"abstain-below-floor", Safeguard::kAbstainBelowFloor},
      {"new-disk-new-id", Safeguard::kNewDiskNewId},
      {"retire-for-good", Safeguard::kRetireForGood},
      {"one-vote-for-a-name", Safeguard::kOneVoteForAName},
      {"successor-first", Safeguard::kSuccessorFirst},
      {"leave-as-learner", Safeguard::kLeaveAsLearner},
      {"seal-changes", Safeguard::kSealChanges},
      {"share-commits", Safeguard::kShareCommits},
      {"hear-every-master", Safeguard::kHearEveryMaster},
      {"ask-owners-to-recover", Safeguard::kAskOwnersToRecover},
      {"hear-linked-masters", Safeguard::kHearLinkedMasters},
      {"fence-old-runs", Safeguard::kFenceOldRuns},
      {"await-every-voter", Safeguard::kAwaitEveryVoter},
      {"await-owners", Safeguard::kAwaitOwners},
      {"await-seen-entries", Safeguard::kAwaitSeenEntries},
      {"keep-applied", Safeguard::kKeepApplied},
      {"count-empty-disks", Safeguard::kCountEmptyDisks},
      {"abort-after-reset", Safeguard::kAbortAfterReset},
      {"owners-witness", Safeguard::kOwnersWitness},
      {"masters-witness", Safeguard::kMastersWitness},
      {"replace-false-log", Safeguard::kReplaceFalseLog},
      {"witness-commits", Safeguard::kWitnessCommits},
      {"refute-false-past", Safeguard::kRefuteFalsePast},
      {"suspect-disks", Safeguard::kSuspectDisks},
      {"suspect-all", Safeguard::kSuspectAll},
      {"remember-backups", Safeguard::kRememberBackups},
      {"record-commits", Safeguard::kRecordCommits},
      {"doubt-forgotten", Safeguard::kDoubtForgotten},
      {"outbid-backups", Safeguard::kOutbidBackups},
      {"doubt-false-root", Safeguard::kDoubtFalseRoot},
      {"lend-to-lagging", Safeguard::kLendToLagging},
      {"rest-failed-targets", Safeguard::kRestFailedTargets},
      {"fetch-relayed-rosters", Safeguard::kFetchRelayedRosters},
      {"lead-in-step", Safeguard::kLeadInStep},
      {"store-with-lease", Safeguard::kStoreWithLease},
      {"ready-when-whole", Safeguard::kReadyWhenWhole},
      {"keep-last-copies", Safeguard::kKeepLastCopies},
      {"leave-on-current-records", Safeguard::kLeaveOnCurrentRecords},
      {"verify-before-leaving", Safeguard::kVerifyBeforeLeaving},
      {"await-fence", Safeguard::kAwaitFence},
      {"apply-first", Safeguard::kApplyFirst},
      {"quorum-majority", Safeguard::kQuorumMajority},
      {"quorum-members", Safeguard::kQuorumMembers},
      {"quorum-runs", Safeguard::kQuorumRuns},
      {"quorum-term", Safeguard::kQuorumTerm},
      {"fresh-quorum", Safeguard::kFreshQuorum},
  };
  POOLKV_CHECK(safeguards.contains(name));
  return safeguards.at(name);
}

}  // namespace

Safeguard sabotaged() {
  static const char* const kName = std::getenv("POOLKV_WITHOUT");
  static const Safeguard kSabotaged = kName != nullptr ? named(kName) : Safeguard::kNone;
  return kSabotaged;
}

}  // namespace poolkv
