/* A clear of a namespace, as one key of it in one shard sees it.
 *
 * The key's versions are numbered as they are committed, and a clear is a version with no value.
 * One owner has a copy of the first, which its workers hit. It is the shard's mirror too. Other
 * hosts ask it, or the leader's writer, a link thread or a voter. No read may go behind a version
 * that was told before it began.
 *
 *   BREAK=1  a clear is settled only once the owner has confirmed it, or its lease has run out
 *   BREAK=2  until then the leader tells nothing of a cleared record,
 *   BREAK=3  nor does a link thread,
 *   BREAK=4  nor a voter,
 *   BREAK=5  and the record is not swept
 *   BREAK=6  a voter abstains for a clear that it has appended and not applied
 *   BREAK=7  a clear is acknowledged only once it is settled
 *   BREAK=8  a put over a cleared record leaves a tombstone of its own
 *   BREAK=9  a new leader takes an unsettled clear for a tombstone, and waits for the old leases
 *   BREAK=10 every epoch begins with the current generation, ahead of the sums
 *   BREAK=11 the owner's grants end with their generation, for gets and for hints
 *   BREAK=12 it suspends its workers' hits before it confirms,
 *   BREAK=13 and until it has unpublished
 *   BREAK=14 a worker reads the suspension after the lease
 *   BREAK=15 an heir's claim to a cleared record is refused
 *   BREAK=16 a hit is judged by its entry's id, since a removed name can come back under another
 *   BREAK=17 a mirror checks the generation in each answer, since its table is swept only later
 *   BREAK=18 a clear waits for a mirror that goes on under the last leader's lease
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define FIRST 1
#define LAST_EPOCH 3

mtype = { LIVE, CLEARED, NONE, Cleared, Revoke, Holdings, Renewed, Saved, Whole };

/* The shard's replicated state. */
mtype record = LIVE;
byte version = FIRST;
byte cleared_version; /* zero until the clear is applied */
bool clear_tombstone, key_tombstone;
bool is_put;

/* A follower has appended all that is committed. This says that it has yet to apply the clear. */
bool voter_lags;

/* The leader: which revocations it awaits, and whether an earlier leader's lease may still run. */
bool owes_clear, owes_key, in_doubt;
bool is_open = true;
chan to_owner = [7] of { mtype };

/* The owner, and what it shares with its workers. */
byte epoch = 1, grant = 1;
bool in_time = true;
bool has_copy = true, knows_clear, suspended;
byte entry = 1; /* the epoch of the published entry, or zero */
bool has_heir;
bool is_listed = true; /* its table has the first value, */
bool is_whole = true;  /* and is whole in this epoch, */
bool is_earlier;       /* or under the last leader's lease */

/* The root. If the clear is a removal, the name may come back under the other id, and the owner may
 * hear of that before the shard has. The copy stays under the first id, with the same digest. */
bit id_of_name;

byte told = FIRST;

#define CLEAR_IS_AWAITED (clear_tombstone && (owes_clear || (in_doubt && RULE(9))))
#define KEY_IS_AWAITED (key_tombstone && (owes_key || in_doubt))
#define MAY_SERVE (has_copy && grant == epoch && !(knows_clear && RULE(11)))

inline tell(seen, floor) {
  assert(seen >= floor);
  told = (seen > told -> seen : told)
}

inline send(message) {
  if
  :: is_open -> to_owner!message
  :: else
  fi
}

/* What was sent in an earlier epoch is void. The renewal proves that to the leader. */
inline begin_epoch() {
  is_earlier = !has_heir && in_doubt && (is_earlier || (is_whole && in_time));
  is_whole = false;
  epoch++;
  in_time = false;
  do
  :: to_owner?_
  :: empty(to_owner) -> break
  od;
  is_open = true;
  owes_clear = false;
  owes_key = false;
  in_doubt = is_earlier && RULE(18);
  if
  :: cleared_version > 0 && RULE(10) -> to_owner!Cleared
  :: else
  fi;
  to_owner!Renewed
}

inline take_grant() {
  grant = epoch;
  entry = (MAY_SERVE -> epoch : entry)
}

active proctype Shard() {
end:
  do
  :: d_step { cleared_version == 0 ->
      record = CLEARED;
      version++;
      cleared_version = version;
      clear_tombstone = true;
      voter_lags = true;
      owes_clear = is_open && RULE(1);
      send(Cleared) }
  :: d_step { !is_put ->
      is_put = true;
      if
      :: record == LIVE || (record == CLEARED && RULE(8)) ->
        key_tombstone = true;
        owes_key = is_open;
        send(Revoke)
      :: else
      fi;
      record = LIVE;
      version++;
      voter_lags = false }
  :: d_step { clear_tombstone && !CLEAR_IS_AWAITED -> clear_tombstone = false }
  :: d_step { key_tombstone && !KEY_IS_AWAITED -> key_tombstone = false }
  :: d_step { record == CLEARED && !(clear_tombstone && RULE(5)) -> record = NONE }
  :: voter_lags = false
  /* The lease that stood when the revocations were sent runs out. A renewal may be behind them. */
  :: d_step { in_time && !to_owner??[Renewed] ->
      in_time = false;
      is_earlier = false;
      owes_clear = false;
      owes_key = false;
      in_doubt = false;
      send(Renewed) }
  /* A new leader. What its predecessor has sent may still arrive. */
  :: d_step { is_open ->
      is_open = false;
      owes_clear = false;
      owes_key = false;
      in_doubt = true }
  od
}

active proctype Elsewhere() {
end:
  do
  :: d_step { !KEY_IS_AWAITED && !(record == CLEARED && CLEAR_IS_AWAITED && RULE(2)) ->
      tell(version, told) }
  :: d_step { !key_tombstone && !(record == CLEARED && clear_tombstone && RULE(3)) ->
      tell(version, told) }
  :: d_step { !voter_lags && !key_tombstone && !(record == CLEARED && clear_tombstone && RULE(4)) ->
      tell(version, told) }
  :: d_step { voter_lags && !key_tombstone && !RULE(6) -> tell(version - 1, told) }
  /* The clear's own caller. */
  :: d_step { cleared_version > 0 && !(clear_tombstone && RULE(7)) -> tell(cleared_version, 0) }
  od
}

active proctype Owner() {
end:
  do
  :: d_step { to_owner?Cleared ->
      suspended = suspended || (!knows_clear && RULE(12));
      knows_clear = true;
      owes_clear = false }
  :: d_step { to_owner?Revoke -> has_copy = false; is_listed = false; entry = 0; owes_key = false }
  :: d_step { to_owner?Renewed -> in_time = true }
  :: d_step { to_owner?Holdings -> take_grant() }
  /* The record has told it of the current generation. */
  :: d_step { to_owner?Saved -> knows_clear = false; take_grant() }
  /* Its walk over its copies. */
  :: d_step { knows_clear && has_copy -> has_copy = false; entry = 0 }
  :: d_step { suspended && !(has_copy && RULE(13)) -> suspended = false }
  /* A get that it answers itself, or a hint that it follows. */
  :: d_step { in_time && MAY_SERVE -> tell(FIRST, told) }
  /* A question to the mirror. */
  :: d_step { ((in_time && is_whole) || is_earlier) && is_listed && !(knows_clear && RULE(17)) ->
      tell(FIRST, told) }
  :: d_step { to_owner?Whole -> is_whole = true; is_earlier = false; in_doubt = !is_open }
  /* The sums have a cleared record until it is swept. */
  :: d_step { epoch < LAST_EPOCH ->
      begin_epoch();
      if
      :: record != NONE && !is_put && !has_heir -> to_owner!Holdings
      :: else
      fi;
      if
      :: !is_put && !has_heir -> to_owner!Whole /* It resumes, and the key has not changed. */
      :: else
      fi }
  /* An heir has the bytes, and has heard of nothing. */
  :: d_step { epoch < LAST_EPOCH && !has_heir ->
      has_heir = true;
      knows_clear = false;
      begin_epoch();
      if
      :: !is_put && (record == LIVE || (record == CLEARED && !RULE(15))) -> to_owner!Saved
      :: else
      fi }
  od
}

active proctype Root() {
  id_of_name = 1
}

#define ID_OF_ENTRY 0
#define IS_SUSPENDED(id) (suspended && id == ID_OF_ENTRY)
#define SEES_SUSPENSION IS_SUSPENDED((RULE(16) -> ID_OF_ENTRY : own_id))

/* A local hit, one access at a time. */
active proctype Worker() {
  byte floor, seen;
  bool good;
  bit own_id;
  own_id = id_of_name; /* It connects. */
  floor = told;
  seen = entry;
  good = seen != 0 && (RULE(14) || !SEES_SUSPENSION);
  good = good && seen == epoch && in_time;
  good = good && (!RULE(14) || !SEES_SUSPENSION);
  good = good && seen == entry;
  if
  :: d_step { good -> tell(FIRST, floor) }
  :: else
  fi
}
