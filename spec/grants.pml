/* Commit, revoke, then tell: one key and one owner, under three successive leaders.
 *
 * The key's versions are numbered in the order of the log. `told` is the newest that anybody, on
 * any host, has heard of. The key is linearizable if no get returns a version older than `told` was
 * when the get began. The other owners appear only as those who are told. To keep the
 * search small, the owner is a holder, drops copies, pauses and keeps a lease only for the first
 * value in its first epoch.
 *
 * The leader is a writer, and a link thread that answers by itself and leaves word in its lane.
 *
 *   BREAK=1   nothing is told until every grant on an ended value is confirmed or has run out
 *   BREAK=2   a new leader waits for the leases of its predecessors
 *   BREAK=3   the tombstone is in the log, so that it outlives its leader
 *   BREAK=4   a clearing takes only the tombstones that had settled when it was proposed
 *   BREAK=5   a put on a key with no value still waits for the key's tombstone
 *   BREAK=6   a leader answers only while it is sure of its place
 *   BREAK=7   a new term starts a new epoch: a renewal gives up all earlier leases
 *   BREAK=8   what an owner published or was granted in an older epoch is void
 *   BREAK=9   a confirmation counts only for the epoch and the value that it names
 *   BREAK=10  an epoch whose revocations are skipped is not renewed
 *   BREAK=11  a lease is counted from when its renewal was sent
 *   BREAK=12  a revocation voids a fetch under way
 *   BREAK=13  not-found is taken only from a lookup sent after the get began
 *   BREAK=14  a get that joins an earlier lookup takes its value only while the lease holds
 *   BREAK=15  a fence does not end a lease: the dead owner's workers go on reading
 *   BREAK=16  a clearing covers a fence only once that owner's leases have run out
 *   BREAK=17  a leader renews only owners that are in the roster in its log
 *   BREAK=18  a renewal reaches the owner behind the revocations that were sent before it,
 *             since a link thread reads its notices before it answers
 *   BREAK=19  a dismissed holder cannot give up its grant, since a Saved may still be on its way
 *   BREAK=20  a link thread does not read a stripe that the writer has named
 *   BREAK=21  the writer enters a lane's grants before it changes their stripe
 *   BREAK=22  only the writer answers for a key that has a tombstone
 *   BREAK=23  a lane keeps its order, so no Forget passes a later grant
 *   BREAK=24  a revocation is timed from when it was posted, and not from when its value ended
 *   BREAK=25  a renewal that keeps the last leader's lease does not end the new leader's wait
 *   BREAK=26  an owner whose lease has only paused is not waited for, but is sent its revocations
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define NONE 255
#define LAST_VERSION 4
#define LAST_TERM 2
#define LAST_EPOCH 3
#define HAS_VALUE(v) (v % 3 != 0) /* absent, put, overwritten, deleted or evicted, put again */

/* Epochs alternate between two links, so a message can arrive after those of the next epoch. */
mtype = { Lookup, Answer, Revoke, Confirm, Saved, Forget };
chan to_leader[2] = [2] of { mtype, byte, byte }; /* kind, epoch, version */
chan to_owner[2] = [2] of { mtype, byte, byte };

byte told;

/* The shard's log. */
byte version;
byte tombstone; /* the version that last ended a value, or 0 */
bool enrolled, fenced, fence_cleared;
bool holds; /* the record names the owner */
byte clearing = NONE; /* proposed and not yet applied: the newest version that it covers, */
bool clearing_fence;  /* and whether it covers the fence */

/* The leader's soft state. */
byte term;
bool inherited;      /* an earlier leader's lease may still run */
byte session;        /* the owner's epoch, as last heard */
bool session_leased;
bool paused;         /* that lease has run out, and its epoch goes on */
byte granted = NONE; /* the version on which the owner has a grant */
bool revoking;
bool was_holder;
byte deposed_version; /* what the last leader knew; kept only where rule 6 is left out */

/* The lane. */
bool named;               /* the writer is about to change the key's stripe */
bool lane_forget;         /* the owner has given up its grant on the first value, */
byte lane_grant = NONE;   /* and then been given one on this version */

/* The renewal under way. It may overtake anything but a revocation. */
mtype = { Idle, Asked, Renewed };
mtype renewal = Idle;
byte renewal_term, renewal_epoch;
bool renewal_is_later; /* than the last revocation */
bool renewal_keeps;    /* the last leader's lease */

/* The owner, and what its workers see. */
byte owner_term, epoch = 1;
bool leased;
byte lease_term;
bool lease_is_later;
byte published = NONE, fetching = NONE;
byte earlier = NONE; /* what workers still find under the last leader's lease */
bool looking;
byte joined = NONE; /* `told` when a get joined the lookup after it was sent */

#define GRANT_ENDED (granted != NONE && granted != version)
#define WAITS ((GRANT_ENDED && RULE(1)) || (inherited && RULE(2)))
#define SETTLED (tombstone == 0 || !WAITS)
#define REVOKE_UNDER_WAY(e) (to_owner[e % 2] ?? [Revoke, eval(e), _])
#define MAY_HOLD_LEASE ((session_leased && !paused) || inherited)

inline forget_renewal() {
  renewal = Idle;
  renewal_term = 0;
  renewal_epoch = 0;
  renewal_keeps = false;
  renewal_is_later = false
}

inline forget_grants() {
  granted = NONE;
  revoking = false;
  was_holder = false
}

inline empty_lane() {
  if
  :: lane_grant != NONE && !RULE(23) -> granted = lane_grant; lane_grant = NONE
  :: else
  fi;
  if
  :: lane_forget && version == 1 && granted == 1 && !holds && (!was_holder || !RULE(19)) ->
       forget_grants()
  :: else
  fi;
  granted = (lane_grant == version -> version : granted); /* an ended value is revoked only once */
  lane_forget = false;
  lane_grant = NONE
}

/* What the lane holds of an epoch or a term that is over counts for nothing. */
inline forget_session() {
  paused = false;
  forget_grants();
  lane_forget = false;
  lane_grant = NONE
}

inline time_revocation(is_now) {
  renewal_is_later = renewal_is_later && !is_now;
  lease_is_later = lease_is_later && !is_now
}

/* Time passes, until every lease already given in a term below `bound` has run out. */
inline outlive_leases(bound) {
  earlier = NONE;
  leased = leased && lease_term >= bound;
  if
  :: renewal == Renewed && renewal_term < bound && RULE(11) -> forget_renewal()
  :: else
  fi
}

inline start_epoch(keeps_lease) {
  earlier = (keeps_lease && leased && epoch == 1 && published == 1 -> published : NONE);
  epoch++;
  holds = false;
  leased = false;
  looking = false;
  joined = NONE;
  if
  :: RULE(8) -> published = NONE; fetching = NONE
  :: else
  fi;
  do
  :: to_leader[epoch % 2] ? _, _, _
  :: to_owner[epoch % 2] ? _, _, _
  :: empty(to_leader[epoch % 2]) && empty(to_owner[epoch % 2]) -> break
  od;
  skip
}

active proctype shard_log() {
end:
  do
  :: d_step { !named && (version < LAST_VERSION || holds) ->
       named = true;
       if
       :: RULE(21) -> empty_lane()
       :: else
       fi }
  :: d_step { named && version < LAST_VERSION ->
       named = false;
       version++;
       time_revocation((!RULE(24)));
       holds = (version == 1 && epoch == 1);
       if
       :: HAS_VALUE((version - 1)) -> tombstone = version
       :: else -> tombstone = (RULE(5) -> tombstone : 0)
       fi }
  :: d_step { named && holds -> /* a drain, a repair or a Disown */
       named = false;
       holds = false;
       was_holder = (granted == version) }
  :: d_step { !enrolled -> enrolled = true }
  :: d_step { enrolled && !fenced ->
       fenced = true;
       if
       :: RULE(15)
       :: else -> forget_grants()
       fi }
  :: d_step { clearing != NONE ->
       tombstone = (tombstone <= clearing || !RULE(4) -> 0 : tombstone);
       fence_cleared = fence_cleared || clearing_fence;
       clearing = NONE;
       clearing_fence = false }
  :: d_step { term < LAST_TERM -> /* failover */
       term++;
       inherited = enrolled && !fence_cleared;
       session = 0;
       session_leased = false;
       forget_session();
       tombstone = (RULE(3) -> tombstone : 0);
       deposed_version = (RULE(6) -> 0 : version) }
  od
}

inline leader_receives(link) {
  if
  :: atomic { to_leader[link] ? [Lookup, eval(session), _] && session_leased && SETTLED &&
              nfull(to_owner[link]) ->
       to_leader[link] ? _, _, _;
       empty_lane();
       told = version;
       granted = (HAS_VALUE(version) -> version : granted);
       to_owner[link] ! Answer, session, version }
  :: atomic { to_leader[link] ? [Lookup, eval(session), _] && session_leased && /* in the lane */
              (!named || !RULE(20)) && (tombstone == 0 || !RULE(22)) && nfull(to_owner[link]) ->
       to_leader[link] ? _, _, _;
       told = version;
       lane_grant = (HAS_VALUE(version) -> version : lane_grant);
       to_owner[link] ! Answer, session, version }
  :: atomic { to_leader[link] ? [Confirm, _, _] ->
       to_leader[link] ? _, its_epoch, its_version;
       if
       :: (its_epoch == session && its_version == granted) || !RULE(9) -> forget_grants()
       :: else
       fi;
       its_epoch = 0;
       its_version = 0 }
  :: atomic { to_leader[link] ? [Forget, _, _] ->
       to_leader[link] ? _, its_epoch, its_version;
       if
       :: its_epoch == session -> empty_lane(); lane_forget = true
       :: else
       fi;
       its_epoch = 0;
       its_version = 0 }
  fi
}

active proctype leader() {
  byte its_epoch, its_version;
end:
  do
  :: d_step { SETTLED -> told = version } /* acknowledges a write, or answers another owner */
  :: d_step { paused && !inherited -> told = version }
  :: d_step { GRANT_ENDED && !revoking && nfull(to_owner[session % 2]) ->
       revoking = true;
       time_revocation(RULE(24));
       to_owner[session % 2] ! Revoke, session, granted }
  :: d_step { holds && session_leased && empty(to_owner[session % 2]) -> /* an unasked grant */
       granted = version;
       to_owner[session % 2] ! Saved, session, version }
  :: d_step { clearing == NONE && SETTLED && (tombstone != 0 || (fenced && !fence_cleared)) ->
       clearing = tombstone;
       clearing_fence = fenced && (!MAY_HOLD_LEASE || !RULE(16)) }
  :: d_step { lane_forget || lane_grant != NONE -> empty_lane() }
  :: leader_receives(0)
  :: leader_receives(1)
  :: d_step { renewal == Asked && renewal_term == term && (enrolled || !RULE(17)) && !fenced &&
              (!paused || !GRANT_ENDED || revoking || !RULE(26)) &&
              (renewal_epoch > session ||
               (renewal_epoch == session && (session_leased || !RULE(10)))) ->
       if
       :: renewal_epoch > session -> forget_session()
       :: else
       fi;
       session = renewal_epoch;
       session_leased = true;
       inherited = inherited && renewal_keeps && RULE(25);
       renewal = Renewed;
       renewal_is_later = revoking || REVOKE_UNDER_WAY(session) || (GRANT_ENDED && !RULE(24));
       if
       :: paused && GRANT_ENDED -> forget_grants()
       :: else
       fi;
       paused = false }
  :: d_step { session_leased && !paused && session == 1 && granted == 1 ->
       outlive_leases(term + 1);
       paused = true }
  :: d_step { revoking -> /* the lease runs out as it stood when the revocation was sent */
       leased = leased && lease_is_later;
       if
       :: renewal == Renewed && !renewal_is_later -> forget_renewal()
       :: else
       fi;
       forget_grants() }
  :: d_step { session_leased -> /* the lease lapses for good */
       outlive_leases(term + 1);
       session_leased = false;
       forget_session() }
  :: d_step { inherited -> /* a whole lease has passed since the failover */
       outlive_leases(term);
       inherited = false }
  :: d_step { !RULE(6) && looking && owner_term < term -> assert(deposed_version >= told) }
  od
}

inline owner_receives(link) {
  if
  :: atomic { to_owner[link] ? [Answer, _, _] ->
       to_owner[link] ? _, its_epoch, its_version;
       if
       :: its_epoch == epoch ->
            if
            :: joined != NONE && HAS_VALUE(its_version) && (leased || !RULE(14)) ->
                 assert(its_version >= joined)
            :: joined != NONE && !HAS_VALUE(its_version) && !RULE(13) ->
                 assert(its_version >= joined)
            :: else /* the get asks again */
            fi;
            fetching = (HAS_VALUE(its_version) -> its_version : NONE);
            looking = false;
            joined = NONE
       :: else
       fi;
       its_epoch = 0;
       its_version = 0 }
  :: atomic { to_owner[link] ? [Saved, _, _] -> /* it fits any copy, such as one from a quorum read */
       to_owner[link] ? _, its_epoch, its_version;
       published = (its_epoch == epoch && fetching == NONE -> its_version : published);
       its_epoch = 0;
       its_version = 0 }
  :: atomic { to_owner[link] ? [Revoke, eval(epoch), _] && nfull(to_leader[link]) ->
       to_owner[link] ? _, _, its_version;
       published = (published == its_version -> NONE : published);
       fetching = (fetching == its_version && RULE(12) -> NONE : fetching);
       to_leader[link] ! Confirm, epoch, its_version;
       its_version = 0 }
  fi
}

active proctype owner() {
  byte its_epoch, its_version;
end:
  do
  :: d_step { renewal == Idle ->
       renewal = Asked;
       renewal_term = owner_term;
       renewal_keeps = (earlier != NONE);
       renewal_epoch = epoch }
  :: d_step { renewal == Renewed && renewal_epoch == epoch &&
              !(renewal_is_later && REVOKE_UNDER_WAY(epoch) && RULE(18)) ->
       leased = true;
       lease_is_later = renewal_is_later;
       lease_term = renewal_term;
       forget_renewal() }
  :: d_step { renewal != Idle -> forget_renewal() } /* lost or refused */
  :: d_step { epoch < LAST_EPOCH -> start_epoch(false) } /* a broken link, or word of a lapse */
  :: d_step { epoch < LAST_EPOCH && owner_term < term ->
       owner_term++;
       if
       :: RULE(7) -> start_epoch(true)
       :: else
       fi }
  :: d_step { earlier != NONE -> earlier = NONE }
  :: d_step { !looking && fetching == NONE && published == NONE && nfull(to_leader[epoch % 2]) ->
       looking = true;
       to_leader[epoch % 2] ! Lookup, epoch, 0 }
  :: d_step { published == 1 && epoch == 1 && !looking && empty(to_leader[1]) -> /* it drops its copy */
       to_leader[1] ! Forget, epoch, published;
       published = NONE }
  :: owner_receives(0)
  :: owner_receives(1)
  :: d_step { fetching != NONE ->
       published = fetching;
       fetching = NONE }
  od
}

/* A get begins now. */
active proctype worker() {
end:
  do
  :: d_step { leased && published != NONE -> assert(published >= told) }
  :: d_step { leased && fetching != NONE -> assert(fetching >= told) }
  :: d_step { earlier != NONE -> assert(earlier >= told) }
  :: d_step { looking -> joined = told }
  od
}
