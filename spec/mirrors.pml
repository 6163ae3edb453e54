/* Mirrors: one key, a shard's successive leaders, two owners that may mirror it, and a reader.
 *
 * The key's versions are numbered in the order of the log. `told` is the one that has settled last,
 * which the leader tells and the holders serve. A mirror's Present must name that very version.
 * And while an acknowledged value, or one that has overwritten it, is there, no reader may miss.
 * Until the key is written again, no leader may hold that value back, and not all mirrors.
 *
 * grants.pml checks leases, epochs and confirmations message by message. Here a confirmation, a new
 * epoch and the end of an earlier lease reach the leader at once, which lets it act soonest.
 *
 * To keep the states few, `init` lists several searches. One mirror meets every version, two
 * failovers and a broken link. Two mirrors meet puts, a failover and changes of the lineup.
 *
 *   BREAK=1   a mirror answers only under its lease,
 *   BREAK=2   and only from a whole table
 *   BREAK=3   a new epoch in the same term voids the table's lease
 *   BREAK=4   a mirror that answers under the last leader's lease says so in every renewal
 *   BREAK=5   a record is listed only while its key is settled
 *   BREAK=6   until then it is withheld, which is no miss
 *   BREAK=7   an ended value's key is unsettled until every whole mirror has confirmed,
 *   BREAK=8   in the lineup or not,
 *   BREAK=9   or has confirmed its dismissal
 *   BREAK=10  a mirror drops its table before it confirms that
 *   BREAK=11  a put is acknowledged only once one mirror of the lineup covers it,
 *   BREAK=12  and so is a save that finds another writer's value, even in a quorum
 *   BREAK=13  a mirror that may hold an earlier lease covers nothing,
 *   BREAK=14  though it has confirmed a part of what it missed,
 *   BREAK=15  or its whole table is on its way, and it has no new lease yet
 *   BREAK=16  nothing is covered until the former lineup is retired,
 *   BREAK=17  and no further lineup is proposed
 *   BREAK=18  the former lineup is in the log, so that it outlives its leader
 *   BREAK=19  a miss needs every mirror of the reader's lineup,
 *   BREAK=20  each at that lineup's version
 *   BREAK=21  a mirror that is loading is sent the changes too
 *   BREAK=22  a load begins with an empty table
 *   BREAK=23  a mirror resumes from before the oldest tombstone,
 *   BREAK=24  and only if the leader's ring reaches back to there,
 *   BREAK=25  in the same log
 *   BREAK=26  an answer serves only reads that began before the question
 *   BREAK=27  a mirror answers only once it knows the fences of its renewal's roster
 *   BREAK=28  a value is acknowledged only once its key's settling is in the log,
 *   BREAK=29  and one mirror of the lineup has its listing
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define HAS_VALUE(v) (v % 3 != 0) /* absent, put, overwritten, deleted or evicted, put again */
#define LAST_LINEUP 2
#define IN(set, m) ((set >> m) & 1)

/* What a table, or a Changes, has for the key, unless that is a version. */
#define ABSENT 0
#define WITHHELD 5
#define UNTOLD 6

mtype = { Off, Begin, Loading, Resuming, Whole, Dismissed };

/* What is left of this search. */
byte mirrors, last_version, failovers, broken_links, dismissals, last_lineup;

/* The shard's log. */
byte version;
byte tombstone; /* the version that last ended a value, or 0 */
byte lineup;
byte members[LAST_LINEUP + 1]; /* a set for each lineup */

/* The leader. */
bool unsettled;
bool old_leases; /* an earlier leader's may still run */
bool has_former; /* the lineup before this one is not retired */
byte ring_from;  /* the ring has the changes after this version */

/* Its side of one owner's epoch. Each debt counts the messages that the owner has yet to confirm. */
typedef Feed {
  mtype stage = Off;
  bool has_page; /* the key is still to be sent */
  byte owes_end, owes_put, owes_lineup, owes_dismissal
};
Feed feed[2];
chan link[2] = [2] of { mtype, byte, byte, byte }; /* stage, entry, lineup, through */

typedef Mirror {
  bool follows = true; /* its epoch is with the present leader */
  bool is_leased = true;
  byte ahead_of_renewal; /* its lease has run out, and so many messages come before the next */
  bool is_whole;         /* in this epoch */
  bool is_earlier;       /* it answers under an earlier leader's lease */
  bool has_position, is_foreign;
  byte entry, its_lineup, through
};
Mirror mirror[2];

/* A fence of one of the value's holders. */
mtype = { Unfenced, Applied, Holds };
mtype fence = Unfenced;
bool renewal_names_fence, knows_fence;

/* What the other hosts have seen. */
byte told;
bool is_acknowledged;
bool is_promised; /* the present version itself is acknowledged */
byte first_miss;  /* one more than the lineup at which a mirror has said Absent since then, */
bit first_misser; /* and which mirror */
byte kept_answer; /* only where rule 26 is left out */

#define IS_FED(m) (feed[m].stage == Whole || feed[m].stage == Resuming || \
                   (feed[m].stage == Loading && RULE(21)))
#define HAS_ROOM(m) (len(link[m]) < 2)
#define CAN_FEED ((!IS_FED(0) || HAS_ROOM(0)) && (!IS_FED(1) || HAS_ROOM(1)))
#define ENTRY (!HAS_VALUE(version) -> ABSENT : \
               (!unsettled || !RULE(5) -> version : (RULE(6) -> WITHHELD : ABSENT)))
#define THROUGH (tombstone != 0 && RULE(23) -> tombstone - 1 : version)

#define IN_DOUBT(m) (old_leases && m < mirrors && \
                     (!mirror[m].follows || (mirror[m].is_earlier && RULE(4))))
#define IS_EXCUSED(m) (!RULE(13) || \
                       (!RULE(14) && feed[m].stage == Resuming && len(link[m]) == 0) || \
                       (!RULE(15) && feed[m].stage == Whole && !mirror[m].is_leased))
#define VOUCHES(m, debt) (feed[m].debt == 0 && (!IN_DOUBT(m) || IS_EXCUSED(m)))
#define ONE_VOUCHES(set, debt) (set == 0 || (IN(set, 0) && VOUCHES(0, debt)) || \
                                (IN(set, 1) && VOUCHES(1, debt)))
#define IS_COVERED ((!has_former || !RULE(16)) && ONE_VOUCHES(members[lineup], owes_put))

#define IN_TIME(m) ((mirror[m].is_leased && mirror[m].ahead_of_renewal == 0) || !RULE(1))
#define ANSWERS(m) (((mirror[m].is_whole && IN_TIME(m)) || mirror[m].is_earlier) && \
                    (knows_fence || !renewal_names_fence || !RULE(27)))

#define WITHHOLDS(m) (!IN(members[lineup], m) || (ANSWERS(m) && mirror[m].entry == WITHHELD && \
                                                  mirror[m].its_lineup == lineup))
#define ALL_WITHHOLD (WITHHOLDS(0) && WITHHOLDS(1))

inline send(m, kind, names_key) {
  link[m] ! kind, (names_key -> ENTRY : UNTOLD), (kind == Whole -> lineup : 0),
            (kind == Whole -> THROUGH : 0)
}

inline send_change(m, ends_value) {
  if
  :: IS_FED(m) -> send(m, feed[m].stage, true)
  :: else
  fi;
  if
  :: ends_value && feed[m].stage == Whole && RULE(7) && (IN(members[lineup], m) || RULE(8)) ->
       feed[m].owes_end = len(link[m])
  :: ends_value && feed[m].owes_dismissal > feed[m].owes_end && RULE(9) ->
       feed[m].owes_end = feed[m].owes_dismissal
  :: else
  fi
}

inline send_write(m) {
  send_change(m, HAS_VALUE((version - 1)));
  feed[m].owes_put = (feed[m].stage == Whole -> len(link[m]) : feed[m].owes_dismissal)
}

inline send_listing(m) {
  send_change(m, false);
  if
  :: feed[m].stage == Whole && RULE(29) -> feed[m].owes_put = len(link[m])
  :: else
  fi
}

inline send_lineup(m) {
  if
  :: feed[m].stage == Whole -> send(m, Whole, false); feed[m].owes_lineup = len(link[m])
  :: else -> feed[m].owes_lineup = feed[m].owes_dismissal
  fi
}

inline forgive(m) {
  feed[m].owes_end = 0;
  feed[m].owes_put = 0;
  feed[m].owes_lineup = 0;
  feed[m].owes_dismissal = 0
}

inline end_feed(m) {
  forgive(m);
  feed[m].stage = Off;
  feed[m].has_page = false
}

inline commit_write() {
  if
  :: HAS_VALUE(version) ->
       tombstone = version + 1;
       unsettled = true
  :: else
  fi;
  version++;
  told = (unsettled -> told : version); /* a lookup may come at once */
  is_acknowledged = is_acknowledged && HAS_VALUE(version);
  is_promised = false;
  first_miss = (is_acknowledged -> first_miss : 0)
}

inline commit_lineup() {
  lineup++;
  has_former = true;
  if
  :: members[lineup - 1] != 1 -> members[lineup] = 1
  :: members[lineup - 1] != 2 -> members[lineup] = 2
  :: members[lineup - 1] != 3 -> members[lineup] = 3
  fi
}

inline drop_table(m) {
  mirror[m].is_whole = false;
  mirror[m].is_earlier = false;
  mirror[m].has_position = false;
  mirror[m].is_foreign = false;
  mirror[m].entry = ABSENT;
  mirror[m].its_lineup = 0;
  mirror[m].through = 0
}

/* What was on its way is lost. */
inline begin_epoch(m) {
  do
  :: link[m] ? _, _, _, _
  :: empty(link[m]) -> break
  od;
  end_feed(m);
  mirror[m].is_leased = false;
  mirror[m].ahead_of_renewal = 0
}

#define MAY_CHANGE_LINEUP (lineup < last_lineup && (!has_former || !RULE(17)))

proctype leader() {
end:
  do
  :: d_step { version < last_version && CAN_FEED -> commit_write(); send_write(0); send_write(1) }
  :: atomic { MAY_CHANGE_LINEUP && CAN_FEED -> commit_lineup(); send_lineup(0); send_lineup(1) }
  :: d_step { has_former && ONE_VOUCHES(members[lineup - 1], owes_lineup) -> has_former = false }
  :: d_step { unsettled && feed[0].owes_end == 0 && feed[1].owes_end == 0 &&
              !IN_DOUBT(0) && !IN_DOUBT(1) && CAN_FEED ->
       unsettled = false;
       told = version;
       if
       :: HAS_VALUE(version) -> send_listing(0); send_listing(1)
       :: else
       fi }
  :: d_step { tombstone != 0 && !unsettled -> tombstone = 0 }
  :: d_step { !unsettled && (tombstone == 0 || !RULE(28)) && HAS_VALUE(version) &&
              (IS_COVERED || !RULE(11)) ->
       is_acknowledged = true;
       is_promised = true }
  :: d_step { is_promised -> assert(!unsettled && (members[lineup] == 0 || !ALL_WITHHOLD)) }
  :: d_step { tombstone == 0 && HAS_VALUE(version) && !RULE(12) -> is_acknowledged = true }
  /* A failover. The last entry may have been fed to nobody, and what was sent may still arrive. */
  :: atomic { failovers > 0 ->
       failovers--;
       if
       :: version < last_version -> commit_write()
       :: MAY_CHANGE_LINEUP -> commit_lineup()
       :: true
       fi;
       if
       :: ring_from = 0
       :: mirrors == 1 -> ring_from = version
       fi;
       d_step {
         unsettled = (tombstone != 0);
         has_former = (lineup > 0 && RULE(18));
         old_leases = true;
         end_feed(0);
         end_feed(1);
         mirror[0].follows = false;
         mirror[1].follows = false } }
  :: d_step { old_leases ->
       old_leases = false;
       mirror[0].is_earlier = false;
       mirror[1].is_earlier = false;
       mirror[0].is_leased = mirror[0].is_leased && mirror[0].follows;
       mirror[1].is_leased = mirror[1].is_leased && mirror[1].follows }
  :: d_step { fence == Unfenced && mirrors == 1 && last_version == 1 -> fence = Applied }
  /* A whole lease has passed since then. */
  :: d_step { fence == Applied && !old_leases ->
       fence = Holds;
       mirror[0].is_leased = mirror[0].is_leased && renewal_names_fence }
  :: d_step { fence != Unfenced -> knows_fence = true } /* from the root */
  od
}

#define MAY_RESUME(m) (mirror[m].has_position && (mirror[m].through >= ring_from || !RULE(24)) && \
                       (!mirror[m].is_foreign || !RULE(25)))

/* The leader's dealings with one owner. */
proctype feeder(bit m) {
end:
  do
  /* Enlist, and its Watch. */
  :: d_step { mirror[m].follows && feed[m].stage == Off && len(link[m]) == 0 ->
       if
       :: MAY_RESUME(m) ->
            feed[m].stage = Resuming;
            feed[m].has_page = (version > mirror[m].through && version > ring_from)
       :: else ->
            feed[m].stage = Loading;
            feed[m].has_page = HAS_VALUE(version);
            send(m, Begin, false)
       fi }
  :: d_step { feed[m].has_page && HAS_ROOM(m) ->
       feed[m].has_page = false;
       send(m, feed[m].stage, true) }
  :: d_step { (feed[m].stage == Loading || feed[m].stage == Resuming) && !feed[m].has_page &&
              HAS_ROOM(m) ->
       feed[m].stage = Whole;
       send(m, Whole, false) }
  /* Other keys have changed, so the position moves on. */
  :: d_step { feed[m].stage == Whole && mirrors == 1 && len(link[m]) == 0 ->
       send(m, Whole, false) }
  :: d_step { dismissals > 0 && feed[m].stage == Whole && !IN(members[lineup], m) && HAS_ROOM(m) ->
       dismissals--;
       feed[m].stage = Off;
       send(m, Dismissed, false);
       feed[m].owes_dismissal = len(link[m]) }
  /* The lease that stood runs out, or there was none. */
  :: d_step { mirror[m].follows ->
       forgive(m);
       mirror[m].is_leased = false;
       mirror[m].ahead_of_renewal = 0 }
  /* A renewal travels behind all that has been sent. */
  :: d_step { mirror[m].follows && !mirror[m].is_leased ->
       forgive(m);
       mirror[m].is_leased = true;
       mirror[m].ahead_of_renewal = len(link[m]);
       renewal_names_fence = (fence != Unfenced) }
  od
}

#define COUNT_DOWN(count) count = (count > 0 -> count - 1 : 0)

inline apply(m) {
  link[m] ? stage, entry, its_lineup, through;
  if
  :: stage == Begin ->
       entry = (RULE(22) -> UNTOLD : mirror[m].entry);
       drop_table(m);
       mirror[m].is_whole = !RULE(2)
  :: stage == Resuming -> mirror[m].has_position = false
  :: stage == Dismissed && RULE(10) -> drop_table(m)
  :: stage == Whole ->
       mirror[m].is_whole = true;
       mirror[m].is_earlier = false;
       mirror[m].has_position = true;
       mirror[m].its_lineup = its_lineup;
       mirror[m].through = through
  :: else
  fi;
  mirror[m].entry = (entry == UNTOLD -> mirror[m].entry : entry);
  COUNT_DOWN(mirror[m].ahead_of_renewal);
  COUNT_DOWN(feed[m].owes_end);
  COUNT_DOWN(feed[m].owes_put);
  COUNT_DOWN(feed[m].owes_lineup);
  COUNT_DOWN(feed[m].owes_dismissal);
  stage = 0;
  entry = 0;
  its_lineup = 0;
  through = 0
}

proctype owner(bit m) {
  mtype stage;
  byte entry, its_lineup, through;
end:
  do
  :: d_step { nempty(link[m]) -> apply(m) }
  :: d_step { !mirror[m].follows -> /* it hears of the new term */
       mirror[m].is_earlier = mirror[m].is_earlier ||
         (mirror[m].is_whole && mirror[m].is_leased && mirror[m].ahead_of_renewal == 0);
       mirror[m].follows = true;
       mirror[m].is_whole = false;
       begin_epoch(m);
       skip }
  :: d_step { mirror[m].follows && broken_links > 0 ->
       broken_links--;
       mirror[m].is_whole = mirror[m].is_whole && !RULE(3);
       begin_epoch(m);
       skip }
  /* Nothing stays withheld. */
  :: d_step { feed[m].stage == Whole && len(link[m]) == 0 && !unsettled ->
       assert(mirror[m].entry == ENTRY) }
  od
}

/* The reader may have any lineup that has been committed. */
inline count_miss(m, known) {
  if
  :: known > lineup || !IN(members[known], m) || (mirror[m].its_lineup != known && RULE(20))
  :: else ->
       assert(members[known] == 3 && RULE(19));
       assert(first_miss != known + 1 || first_misser == m);
       first_miss = known + 1;
       first_misser = m
  fi
}

#define SAYS_ABSENT(m) (is_acknowledged && ANSWERS(m) && mirror[m].entry == ABSENT)

proctype reader(bit m) {
end:
  do
  :: d_step { ANSWERS(m) && mirror[m].entry != ABSENT && mirror[m].entry != WITHHELD ->
       assert(mirror[m].entry == told);
       assert(fence != Holds || knows_fence);
       kept_answer = (RULE(26) -> 0 : mirror[m].entry) }
  :: d_step { kept_answer != 0 -> assert(kept_answer == told) }
  :: d_step { SAYS_ABSENT(m) -> count_miss(m, 0) }
  :: d_step { SAYS_ABSENT(m) -> count_miss(m, 1) }
  :: d_step { SAYS_ABSENT(m) -> count_miss(m, 2) }
  od
}

inline start(m) {
  run feeder(m);
  run owner(m);
  run reader(m)
}

inline make_whole(m) {
  feed[m].stage = Whole;
  mirror[m].is_whole = true;
  mirror[m].has_position = true
}

init {
  atomic {
    members[0] = 1;
    if
    :: mirrors = 1; last_version = 4; failovers = 2; broken_links = 1
    :: mirrors = 1; last_version = 1; failovers = 1 /* with a fence */
    :: mirrors = 1; last_version = 2; /* its table is of a history that was given up */
       mirror[0].has_position = true;
       mirror[0].is_foreign = true;
       mirror[0].entry = 1;
       mirror[0].through = 2
    :: mirrors = 1; last_version = 3; failovers = 1; dismissals = 1; members[0] = 0
    :: mirrors = 2; last_version = 2; last_lineup = 1; members[0] = 3
    :: mirrors = 2; last_version = 2; failovers = 1; members[0] = 3
    :: mirrors = 2; last_version = 1; failovers = 1; last_lineup = LAST_LINEUP; dismissals = 1
    fi;
    run leader();
    start(0);
    if
    :: mirrors == 2 -> make_whole(0); make_whole(1); start(1)
    :: else
    fi
  }
}
