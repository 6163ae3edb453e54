/* Quorum reads of one key, beside the leader's answers and a holder's local hits under its grant.
 *
 * Each run follows one plot: the entries that will be proposed, and the mishaps that may come
 * between. A version is the index of the entry that made it. `told` is the newest that anybody has
 * heard of, and no get may return one that is older than `told` was when it began. The reader picks
 * answers that agree, each made at a moment of its own.
 *
 *   BREAK=1   a replica abstains while an entry that it has not applied names the key
 *   BREAK=2   a replica does not vouch for a key that has a tombstone
 *   BREAK=3   a tombstone is cleared only once no grant on the old value is left, of any leader
 *   BREAK=4   a leader applies an entry before it tells a follower that it is committed
 *   BREAK=5   a follower applies what it knows to be committed before it acknowledges more
 *   BREAK=6   a replica that has been opened again abstains until it has applied its floor
 *   BREAK=7   a replica abstains if the newest roster in its log fences all of the value's holders
 *   BREAK=8   it takes a majority
 *   BREAK=9   the answers name the same voters
 *   BREAK=10  the answers name the same process under each voter's name
 *   BREAK=11  answers from before a term that the reader has heard of do not count
 *   BREAK=12  a get takes only answers that were asked for after it began
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define LAST 4
#define AFTER_RESET 9
#define GHOST 4 /* the process that replica 1 has taken the name from */

mtype = { Put, End, Settle, Fence, Join, Leave };
mtype = { Failover, LostDisk, Twin, Reset };

/* The plot, and the state as it is once each entry has been applied. */
hidden byte i;
mtype entry[LAST + 1], mishap;
byte length;
byte version[LAST + 1], value[LAST + 1], voters[LAST + 1];
bool tombstone[LAST + 1], fenced[LAST + 1];

/* The replicas. */
byte leader, committed, first_served;
byte appended[5], applied[5];
bool has_happened;
byte floor;           /* of replica 1 */
byte knows_successor; /* a bit for each replica that has heard of replica 1's new process */

/* The holder, and what its leader knows of it. */
byte published;
bool leased, lease_is_inherited;
byte granted;

byte told;
bool told_fence;

/* The reader. */
bool reading, began_after_fence, heard_of_reset;
byte began, voted, newest, named_voters;
bool named_successor;

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3))
#define IS_MAJORITY(some, all) (2 * COUNT((some) & (all)) > COUNT(all))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define AT applied[leader]
#define NAME(r) (r == GHOST -> 1 : r)
#define HAS_TWIN (mishap == Twin && has_happened)
#define IS_RESET (mishap == Reset && has_happened)
#define HOLDING(index) ((appended[0] >= index) | (appended[1] >= index) << 1 | \
                        (appended[2] >= index) << 2 | (appended[3] >= index) << 3)
#define SERVES (AT >= first_served && !IS_RESET)
#define IS_REVOKED ((granted == 0 || granted == value[AT]) && !lease_is_inherited)
#define MAY_TELL (SERVES && (!tombstone[AT] || IS_REVOKED))

inline choose_plot() {
  if
  :: entry[1] = Put; entry[2] = End; entry[3] = Settle; entry[4] = Put; length = 4; mishap = Failover
  :: entry[1] = Put; entry[2] = Put; entry[3] = Settle; length = 3; mishap = Failover
  :: entry[1] = Put; entry[2] = End; entry[3] = Put; entry[4] = Settle; length = 4; mishap = Failover
  :: entry[1] = Put; entry[2] = Fence; entry[3] = End; entry[4] = Settle; length = 4; mishap = Failover
  :: entry[1] = Join; entry[2] = Leave; entry[3] = Put; length = 3; mishap = Failover
  :: entry[1] = Put; entry[2] = End; length = 2; mishap = LostDisk
  :: entry[1] = Put; entry[2] = End; length = 2; mishap = Twin
  :: entry[1] = Put; length = 1; mishap = Reset
  fi;
  voters[0] = BIT(0) | BIT(1) | BIT(2);
  for (i : 1 .. LAST) {
    version[i] = (entry[i] == Put || entry[i] == End -> i : version[i - 1]);
    value[i] = (entry[i] == Put -> i : (entry[i] == End -> 0 : value[i - 1]));
    tombstone[i] = entry[i] != Settle && (tombstone[i - 1] || (version[i] == i && value[i - 1] != 0));
    fenced[i] = fenced[i - 1] || entry[i] == Fence;
    voters[i] = (entry[i] == Join -> voters[i - 1] | BIT(3) :
                 (entry[i] == Leave -> voters[i - 1] & ~BIT(0) : voters[i - 1]))
  }
}

/* A message from the leader, with or without the next entry. A replica that rejoins is sent nothing
 * until all the other voters know of it, since they commit its marker without it. */
inline hear(r, entries) {
  d_step {
    r != leader && (r < 3 || entry[1] == Join) && appended[r] + entries <= appended[leader] &&
    !IS_RESET && (r != 1 || !HAS_TWIN || knows_successor == 7) ->
    appended[r] = appended[r] + entries;
    applied[r] = ((entries == 0 || RULE(5)) && MIN(committed, appended[r]) > applied[r] ->
                  MIN(committed, appended[r]) : applied[r]);
    knows_successor = (HAS_TWIN -> knows_successor | BIT(r) : 0)
  }
}

inline lose_memory() {
  floor = appended[leader];
  appended[1] = 0;
  applied[1] = 0
}

active proctype shard() {
  atomic { choose_plot() }
end:
  do
  :: d_step { appended[leader] < length && SERVES && HAS(voters[AT], leader) &&
              (entry[appended[leader] + 1] != Leave || AT == appended[leader]) &&
              (entry[appended[leader] + 1] != Settle ||
               (AT == appended[leader] && (IS_REVOKED || !RULE(3)))) ->
       appended[leader]++ }
  :: d_step { committed < appended[leader] && !IS_RESET &&
              IS_MAJORITY(HOLDING(committed + 1), voters[AT]) ->
       committed++;
       AT = (RULE(4) -> committed : AT) }
  :: d_step { AT < committed -> AT++ }
  :: hear(0, 0)
  :: hear(0, 1)
  :: hear(1, 0)
  :: hear(1, 1)
  :: hear(2, 0)
  :: hear(2, 1)
  :: hear(3, 0)
  :: hear(3, 1)
  /* What the new leader lacks is dropped, and proposed again. It knows no grants. */
  :: d_step { mishap == Failover && !has_happened && appended[2] >= committed &&
              (entry[1] != Join || appended[2] < 2 || applied[2] >= 1) ->
       has_happened = true;
       leader = 2;
       first_served = appended[2];
       for (i : 0 .. 3) { appended[i] = MIN(appended[i], appended[2]) }
       granted = 0;
       lease_is_inherited = leased }
  :: d_step { mishap == LostDisk && !has_happened -> has_happened = true; lose_memory() }
  :: d_step { mishap == Twin && !has_happened ->
       has_happened = true;
       appended[GHOST] = appended[1];
       applied[GHOST] = applied[1];
       knows_successor = BIT(0) | BIT(1);
       lose_memory() }
  /* Masters of release 0.1 start the shard empty elsewhere, and these replicas never hear of it. */
  :: d_step { mishap == Reset && !has_happened && !leased -> has_happened = true }
  od
}

active proctype leader_and_holder() {
end:
  do
  :: d_step { MAY_TELL && (value[AT] == 0 || !fenced[AT]) -> /* to anybody */
       assert(version[AT] >= told);
       told = version[AT] }
  :: d_step { SERVES && fenced[AT] -> told_fence = true }
  :: d_step { MAY_TELL && value[AT] != 0 && !fenced[AT] -> /* a renewal, and a grant */
       told = version[AT];
       granted = value[AT];
       published = value[AT];
       leased = true;
       lease_is_inherited = false }
  /* A fenced holder confirms nothing, and its workers read on until its lease runs out. */
  :: d_step { granted != 0 && granted != value[AT] && !fenced[committed] ->
       published = 0;
       granted = 0 }
  :: d_step { leased -> leased = false; lease_is_inherited = false; published = 0; granted = 0 }
  :: d_step { leased && published != 0 -> assert(published >= told) } /* a local hit */
  od
}

inline vote(r) {
  d_step {
    (reading || !RULE(12)) && (r != GHOST || HAS_TWIN) && !HAS(voted, NAME(r)) &&
    HAS(voters[applied[r]], NAME(r)) &&
    (version[appended[r]] == version[applied[r]] || !RULE(1)) &&
    (!tombstone[applied[r]] || !RULE(2)) &&
    (r != 1 || applied[1] >= floor || !RULE(6)) &&
    (value[applied[r]] == 0 || !fenced[(RULE(7) -> appended[r] : applied[r])]) &&
    (voted == 0 || (value[applied[r]] == value[newest] &&
                    (voters[applied[r]] == named_voters || !RULE(9)) &&
                    (HAS(knows_successor, r) == named_successor || !RULE(10)))) ->
    named_voters = (voted == 0 -> voters[applied[r]] : named_voters);
    named_successor = HAS(knows_successor, r);
    newest = (version[applied[r]] > newest -> version[applied[r]] : newest);
    voted = voted | BIT(NAME(r))
  }
}

inline end_read() {
  reading = false;
  began = 0;
  began_after_fence = false;
  voted = 0;
  newest = 0;
  named_voters = 0;
  named_successor = false
}

active proctype reader() {
  length > 0;
end:
  do
  :: d_step { !reading -> reading = true; began = told; began_after_fence = told_fence }
  :: vote(0)
  :: vote(1)
  :: vote(2)
  :: vote(3)
  :: vote(GHOST)
  :: d_step { IS_RESET -> heard_of_reset = true; told = AFTER_RESET }
  :: d_step { reading && voted != 0 && (IS_MAJORITY(voted, named_voters) || !RULE(8)) &&
              (!heard_of_reset || !RULE(11)) ->
       assert(newest >= began);
       assert(value[newest] == 0 || !began_after_fence);
       told = (newest > told -> newest : told);
       end_read() }
  :: d_step { reading -> end_read() } /* the leader answers first */
  od
}
