/* One value on three owners with disks, through moves, restarts, power cuts, lost epochs, disks that
 * go bad and are mended, one disk that is destroyed, and a pin that may come at any time.
 *
 * A holder that is replaced stays as a former holder, and the place that it has left waits. Former
 * holders are released when no place waits. Any move may be ordered at any time, so drains,
 * rebalancing and repairs are all covered. Owners and the leader talk through queues.
 *
 * As many named disks must have the value as holders have ever had it durable at once. That is one
 * less for the disk that is destroyed, and for each holder that takes it unpinned and cannot write
 * it. Once all is healed, it must have R durable copies, and no former holder or stray row is left.
 *
 * Room, time, overwrites and orderly stops are left out. The usual search, in `init`, has up to four
 * faults beside one move, and one beside two. -DCOPIES=2 -DMOVES=2 -DFAULTS=4 chooses another, and
 * -DFAULTS=ANY sets no limit.
 *
 *   BREAK=1   a replaced holder stays as a former one
 *   BREAK=2   a holder that is replaced while it waits does not push the earlier former one out
 *   BREAK=3   former holders go only when no place waits
 *   BREAK=4   Adopt never says that the copy is durable, even if it is
 *   BREAK=5   an owner's words to the leader keep their order
 *   BREAK=6   a value whose holders are all gone falls back to its former holders
 *   BREAK=7   an unread disk is given up only once its owner is not even a former holder
 *   BREAK=8   a former holder whose disk is unread does not say that it has no row
 *   BREAK=9   it claims its row again in each epoch
 *   BREAK=10  a record that does not name an owner does not end its row
 *   BREAK=11  a holder that cannot write an unpinned value says so, and its place waits no more
 *   BREAK=12  that word does not count for a pin, even if the pin came after it
 *   BREAK=13  an heir reads a row before it says that the row is durable
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define ANY 255
#define N 3
#define VACANT N
#define BIT(i) (1 << (i))

/* What the shard has committed. An awaited owner is named by an earlier run. */
byte R, holder[2], formers, waiting, awaited;
bool is_pinned, is_lost;
#define HOLDS(o) (holder[0] == (o) || holder[R - 1] == (o))
#define PLACE(o) (holder[0] == (o) -> 0 : R - 1)
#define NAMED(o) (HOLDS(o) || (formers & BIT(o)))

/* The owners. A bad disk keeps what it has, and one that is bad at a start is unread. */
mtype = { NONE, DIRTY, TORN, DURABLE, HOLDER, FORMER, CLAIMING };
mtype row[N] = NONE, knows[N] = NONE;
byte sound = BIT(N) - 1;
byte unread, in_memory, offers, heirs;
#define IS(set, o) ((set & BIT(o)) != 0)
#define SEES_ROW(o) (row[o] != NONE && !IS(unread, o))
#define READABLE(o) (IS(in_memory, o) || SEES_ROW(o) && IS(sound, o) && row[o] != TORN)

mtype = { ADOPT, ADOPT_DURABLE, SYNCED, UNWRITABLE, NO_ROW, DISOWN, CLAIM };
mtype = { SAVED, RETAINED, RELEASED, DECIDED };
chan to_leader[N] = [3] of { mtype, byte };
chan to_owner[N] = [8] of { mtype };

byte moves, faults, floor;
bool has_moved, was_destroyed;
hidden byte i, j, k, count, whom, turn, idle;
hidden mtype word;

#define DURABLE_IF(test, o) (test(o) && row[o] == DURABLE)
#define DURABLE_WHERE(test) (DURABLE_IF(test, 0) + DURABLE_IF(test, 1) + DURABLE_IF(test, 2))
/* A Released from before its Adopt may yet end the row, which is then written again. */
#define HOLDS_KNOWINGLY(o) (HOLDS(o) && !IS(offers, o))

inline check() {
  count = DURABLE_WHERE(HOLDS_KNOWINGLY);
  floor = (count > floor -> count : floor);
  assert(DURABLE_WHERE(NAMED) >= floor);
  assert(!is_lost || floor == 0)
}

inline excuse_a_disk() {
  floor = (floor > 0 -> floor - 1 : 0)
}

/* ---- The shard. */

inline tell(o, what) {
  if
  :: !IS(awaited, o) -> to_owner[o]!what
  :: else
  fi
}

inline release_formers() {
  for (j : 0 .. N - 1) {
    if
    :: IS(formers, j) -> tell(j, RELEASED)
    :: else
    fi
  };
  formers = 0;
  waiting = 0
}

inline unname(o) {
  if
  :: HOLDS(o) -> holder[PLACE(o)] = VACANT
  :: else -> formers = formers & ~BIT(o)
  fi;
  awaited = awaited & ~BIT(o);
  waiting = (formers -> waiting : 0)
}

inline answer(o) {
  if
  :: HOLDS(o) -> to_owner[o]!SAVED
  :: IS(formers, o) -> to_owner[o]!RETAINED
  :: else -> to_owner[o]!RELEASED
  fi
}

#define WAITS_FOR(o) (HOLDS(o) && !IS(awaited, o) && IS(waiting, PLACE(o)))
inline settle(o) {
  waiting = waiting & ~BIT(PLACE(o));
  if
  :: waiting == 0 || !RULE(3) -> release_formers()
  :: else
  fi
}

inline adopt(o, replaced) {
  k = PLACE(replaced);
  holder[k] = o;
  formers = formers & ~BIT(o);
  awaited = awaited & ~BIT(o);
  if
  :: replaced != VACANT && RULE(1) ->
    if
    :: !RULE(2) && IS(waiting, k) -> release_formers()
    :: else
    fi;
    formers = formers | BIT(replaced);
    tell(replaced, RETAINED)
  :: replaced != VACANT && !RULE(1) -> tell(replaced, RELEASED)
  :: else
  fi;
  waiting = (formers -> waiting | BIT(k) : 0)
}

inline commit(o) {
  to_leader[o]?word, whom;
  if
  :: word == ADOPT || word == ADOPT_DURABLE ->
    if
    :: !is_lost && !HOLDS(o) && HOLDS(whom) ->
      adopt(o, whom);
      tell(o, SAVED);
      if
      :: word == ADOPT_DURABLE && WAITS_FOR(o) -> settle(o)
      :: else
      fi
    :: else
    fi;
    to_owner[o]!DECIDED
  :: word == SYNCED && WAITS_FOR(o) -> settle(o)
  :: word == UNWRITABLE && WAITS_FOR(o) && !is_pinned -> excuse_a_disk(); settle(o)
  :: word == UNWRITABLE && WAITS_FOR(o) && is_pinned && !RULE(12) -> settle(o)
  :: word == NO_ROW && !HOLDS(o) -> unname(o)
  :: word == DISOWN && HOLDS(o) -> unname(o)
  :: word == CLAIM ->
    awaited = awaited & ~BIT(o);
    answer(o)
  :: else
  fi
}

#define ALL_GONE (!is_lost && holder[0] == VACANT && holder[R - 1] == VACANT)
inline lose() {
  is_lost = formers == 0 || !RULE(6);
  for (j : 0 .. N - 1) {
    if
    :: !is_lost && IS(formers, j) && HOLDS(VACANT) ->
      waiting = waiting | BIT(PLACE(VACANT));
      holder[PLACE(VACANT)] = j;
      formers = formers & ~BIT(j);
      tell(j, SAVED)
    :: else
    fi
  };
  waiting = (formers -> waiting : 0)
}

/* ---- An owner. */

#define CAN_SAY(o) (len(to_leader[o]) < 2)
#define IS_QUIET(o) (len(to_leader[o]) == 0 && len(to_owner[o]) == 0)

inline forget_memory(o) {
  in_memory = in_memory & ~BIT(o)
}

inline hear(o) {
  to_owner[o]?word;
  if
  :: word == SAVED -> knows[o] = HOLDER
  :: word == RETAINED -> knows[o] = FORMER
  :: word == RELEASED ->
    knows[o] = NONE;
    row[o] = (IS(unread, o) -> row[o] : NONE)
  :: word == DECIDED -> offers = offers & ~BIT(o)
  fi;
  if
  :: knows[o] != HOLDER && !IS(offers, o) -> forget_memory(o)
  :: else
  fi
}

#define CAN_FETCH (READABLE(0) && HOLDS(0) || READABLE(1) && HOLDS(1) || READABLE(2) && HOLDS(2))
#define CAN_TAKE(o) (CAN_SAY(o) && !HOLDS(o) && !IS(offers, o) && knows[o] != CLAIMING && CAN_FETCH)
inline take(o, place) {
  in_memory = in_memory | BIT(o);
  offers = offers | BIT(o);
  if
  :: !RULE(4) && row[o] == DURABLE && SEES_ROW(o) -> to_leader[o]!ADOPT_DURABLE, holder[place]
  :: else -> to_leader[o]!ADOPT, holder[place]
  fi
}

#define WORKS(o) (IS(sound, o) && !IS(unread, o))
#define CAN_WRITE(o) (WORKS(o) && knows[o] == HOLDER && IS(in_memory, o) && row[o] == NONE)
#define CAN_FIND_TORN(o) (WORKS(o) && knows[o] == HOLDER && row[o] == TORN)
#define CAN_SYNC(o) (WORKS(o) && row[o] == DIRTY)

/* The leader's question is left out, so it may be answered at any time. */
#define CAN_REPORT(o) \
  (len(to_leader[o]) == 0 && knows[o] == HOLDER && waiting && \
   (WORKS(o) -> row[o] == DURABLE || row[o] == TORN && !RULE(13) : RULE(11)))
inline report(o) {
  word = (WORKS(o) -> SYNCED : UNWRITABLE);
  to_leader[o]!word, 0
}

#define LACKS_IT(o) \
  (CAN_SAY(o) && (knows[o] == FORMER || knows[o] == HOLDER && !IS(in_memory, o)) && \
   !IS(offers, o) && !SEES_ROW(o) && (!IS(unread, o) || !RULE(8)))
inline say_no_row(o) {
  word = (knows[o] == HOLDER -> DISOWN : NO_ROW);
  to_leader[o]!word, 0;
  knows[o] = NONE
}

/* An heir ends the wait for its predecessor. */
#define CAN_FINISH(o) \
  (IS(heirs, o) && IS_QUIET(o) && \
   (!IS(unread, o) || !NAMED(o) || !RULE(7) && !HOLDS(o)))
inline finish(o) {
  heirs = heirs & ~BIT(o);
  if
  :: IS(awaited, o) -> unname(o)
  :: else
  fi
}

inline drop_queues(o) {
  do
  :: len(to_owner[o]) > 0 -> to_owner[o]?_
  :: len(to_owner[o]) == 0 && len(to_leader[o]) > 0 -> to_leader[o]?_, _
  :: else -> break
  od
}

/* A claim also stands for a holder's audit, and for the leader's reminder to one that has nothing. */
inline begin_epoch(o) {
  drop_queues(o);
  offers = offers & ~BIT(o);
  if
  :: knows[o] == FORMER && !RULE(9) && !IS(in_memory, o)
  :: knows[o] == HOLDER && !RULE(10) && !HOLDS(o) -> to_owner[o]!RELEASED
  :: else ->
    if
    :: IS(in_memory, o) || SEES_ROW(o) || !IS(awaited, o) && NAMED(o) ->
      knows[o] = CLAIMING;
      to_leader[o]!CLAIM, 0
    :: else -> knows[o] = NONE
    fi
  fi
}

/* It keeps its pool. To be down for a while is no more than to be slow. */
inline restart(o) {
  knows[o] = NONE;
  heirs = (NAMED(o) -> heirs | BIT(o) : heirs & ~BIT(o));
  awaited = (NAMED(o) -> awaited | BIT(o) : awaited & ~BIT(o));
  unread = (IS(sound, o) -> unread & ~BIT(o) : unread | BIT(o));
  begin_epoch(o)
}

inline cut_power(o) {
  forget_memory(o);
  row[o] = (row[o] == DIRTY -> NONE : row[o]);
  restart(o)
}

inline destroy(o) {
  row[o] = NONE;
  unname(o);
  cut_power(o);
  was_destroyed = true;
  excuse_a_disk()
}

/* ---- Healing. The owners take turns, until none has anything to do. */

inline take_turns() {
  idle = 0;
  for (turn : 0 .. 200) {
    i = turn % N;
    idle++;
    if
    :: len(to_owner[i]) > 0 -> hear(i); idle = 0
    :: len(to_leader[i]) > 0 -> commit(i); idle = 0
    :: CAN_FINISH(i) -> finish(i); idle = 0
    :: CAN_WRITE(i) -> row[i] = DIRTY; idle = 0
    :: CAN_FIND_TORN(i) -> row[i] = NONE; idle = 0
    :: CAN_SYNC(i) -> row[i] = DURABLE; idle = 0
    :: LACKS_IT(i) -> say_no_row(i); idle = 0
    :: CAN_REPORT(i) && WAITS_FOR(i) && (WORKS(i) || !is_pinned) -> report(i); idle = 0
    :: ALL_GONE -> lose(); idle = 0
    :: HOLDS(VACANT) && CAN_TAKE(i) -> take(i, PLACE(VACANT)); idle = 0
    :: idle > N -> break
    :: else
    fi;
    check()
  }
}

#define IS_WHOLE (!HOLDS(VACANT) && !IS(awaited, holder[0]) && !IS(awaited, holder[R - 1]))

/* Before any disk is mended, only a pin may hold up a drain. */
inline heal() {
  if
  :: sound != BIT(N) - 1 && !is_pinned ->
    take_turns();
    assert(formers == 0 || !IS_WHOLE)
  :: else
  fi;
  sound = BIT(N) - 1;
  for (i : 0 .. N - 1) {
    if
    :: IS(unread, i) -> restart(i)
    :: else
    fi
  };
  take_turns();
  assert(is_lost || DURABLE_WHERE(HOLDS) == R && formers == 0 &&
         (row[0] != NONE) + (row[1] != NONE) + (row[2] != NONE) == R)
}

#define STEP(guard, ...) :: d_step { guard -> __VA_ARGS__; check() }
#define FAULT(guard, ...) STEP(faults > 0 && guard, faults = faults - (faults != ANY); __VA_ARGS__)

/* A fault of any other owner might as well come once it has taken a copy. */
#define MATTERS(o) (NAMED(o) || IS(in_memory, o) || row[o] != NONE)
/* With one copy, the two that begin without it are alike. */
#define MAY_MOVE(o) (moves > 0 && CAN_TAKE(o) && (has_moved || o == R))

proctype owner(byte me) {
end:
  do
  STEP(len(to_owner[me]) > 0, hear(me))
  STEP(len(to_leader[me]) > 0, commit(me))
  STEP(MAY_MOVE(me), moves--; has_moved = true; take(me, 0))
  STEP(MAY_MOVE(me) && R > 1, moves--; has_moved = true; take(me, 1))
  STEP(CAN_WRITE(me), row[me] = DIRTY)
  STEP(CAN_FIND_TORN(me), row[me] = NONE)
  STEP(CAN_SYNC(me), row[me] = DURABLE)
  STEP(CAN_REPORT(me) && len(to_owner[me]) < 4, report(me))
  STEP(LACKS_IT(me), say_no_row(me))
  STEP(CAN_FINISH(me), finish(me))
  STEP(WORKS(me) && knows[me] == HOLDER && !IS(offers, me) && IS(in_memory, me) &&
       row[me] != NONE, forget_memory(me))
  STEP(!IS(sound, me), sound = sound | BIT(me))
  FAULT(MATTERS(me) && IS(sound, me), sound = sound & ~BIT(me))
  FAULT(MATTERS(me), restart(me))
  FAULT(MATTERS(me), sound = sound & ~BIT(me); restart(me))
  FAULT(MATTERS(me), cut_power(me))
  FAULT(row[me] == DIRTY, row[me] = TORN; cut_power(me))  /* It keeps the row, and not its pages. */
  FAULT(MATTERS(me), begin_epoch(me))
  FAULT(MATTERS(me) && !was_destroyed, destroy(me))
#if !RULE(5)
  STEP(len(to_leader[me]) == 2, to_leader[me]?word, whom; to_leader[me]!word, whom)
#endif
  od
}

/* The put has just been acknowledged. */
init {
  atomic {
#if defined FAULTS
    R = COPIES; moves = MOVES; faults = FAULTS;
#elif BREAK == 3
    R = 2; moves = 2; faults = 0;
#elif BREAK != 0
    R = 1; moves = 2; faults = 2;
#else
    if
    :: R = 1; moves = 1; faults = 4
    :: R = 1; moves = 2; faults = 1
    :: R = 2; moves = 1; faults = 2
    :: R = 2; moves = 2; faults = 1
    fi;
#endif
    for (i : 0 .. R - 1) {
      holder[i] = i;
      knows[i] = HOLDER
    };
    in_memory = BIT(R) - 1;
    run owner(0); run owner(1); run owner(2)
  };
end:
  do
  STEP(ALL_GONE, lose())
  /* Only this word can tell a pin from any other value. */
  STEP(!is_pinned && (to_leader[0]?[UNWRITABLE, _] || to_leader[1]?[UNWRITABLE, _] ||
                      to_leader[2]?[UNWRITABLE, _]), is_pinned = true)
  FAULT(true, cut_power(0); cut_power(1); cut_power(2))
  :: d_step { IS_QUIET(0) && IS_QUIET(1) && IS_QUIET(2) -> heal(); moves = 0; faults = 0 }
  od
}
