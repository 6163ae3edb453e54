/* One value on three owners that stop in order, each with a sound disk or without one.
 *
 * An owner with a sound disk writes the value, closes the disk and goes. One without goes on another
 * holder's word or, as a last resort, on the closed disk of a holder that has read the value back.
 * Either needs a current record. Owners hear of the record at any later time or never. Any move
 * may be ordered at any time. A replaced holder with any disk stays as a former one, until its
 * successor has synced or, for a value that is not pinned, has no sound disk.
 *
 * No stop or removal may take the last copy along, unless a copy was lost and the record does not
 * show that. For a pin it takes the loss of a disk, and while none is lost, a pin that
 * was read back is on a named disk.
 *
 * Room and time are left out, and a word is used as it is given. -DMOVES and -DFAULTS widen the
 * search. Every stop counts as a fault.
 *
 *   BREAK=1   a stop writes undecided copies too
 *   BREAK=2   a closed disk counts only for a copy that was read back
 *   BREAK=3   and for none that is undecided
 *   BREAK=4   a closed disk counts only on a current record
 *   BREAK=5   and so does a holder's word
 *   BREAK=6   a replaced holder stays as a former one
 *   BREAK=7   an owner with the last copy is not removed
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#ifndef MOVES
#define MOVES 1
#endif
#ifndef FAULTS
#define FAULTS 4
#endif
#define N 3
#define NOBODY N
#define BIT(i) (1 << (i))
#define ALL (BIT(N) - 1)
#define IS(set, o) (((set) & BIT(o)) != 0)
#define ADD(set, o) set = set | BIT(o)
#define DROP(set, o) set = set & ~BIT(o)

/* What the masters have committed. */
byte holders, formers, waiting;
bool is_pinned;
#define NAMED (holders | formers)

/* The owners. An undecided copy is one of a move, or one that an heir has yet to claim. */
byte up = ALL, has_disk, sound, in_memory, on_disk, rotten, undecided;
byte record[N];  /* The holders, as last heard. */
byte closed[N] = NOBODY;  /* A holder that has read the value back for it, and closed its disk. */
byte is_outdated;         /* That holder has been fenced. */

byte moves, faults;
byte unaware;  /* Of a copy that was lost. */
bool has_lost_disk;
hidden byte i, had;

#define GOOD_ROWS (on_disk & ~rotten)
#define COPIES (NAMED & (in_memory | GOOD_ROWS))
#define WAS_READ_FOR(o) (closed[o] != NOBODY)
#define IS_CURRENT(o) (record[o] == holders && !IS(undecided, o))

inline check() {
  assert(!is_pinned || has_lost_disk || (NAMED & GOOD_ROWS) ||
         !WAS_READ_FOR(0) && !WAS_READ_FOR(1) && !WAS_READ_FOR(2))
}

/* ---- The masters. */

inline release_formers() {
  formers = 0;
  waiting = 0
}

inline unname(o) {
  DROP(holders, o);
  DROP(formers, o)
}

/* What others have heard is of the earlier run. */
inline fence(o) {
  for (i : 0 .. N - 1) {
    DROP(record[i], o);
    is_outdated = (closed[i] == o -> is_outdated | BIT(i) : is_outdated)
  }
}

/* It takes the place of `replaced`, or a vacant one. It hears of that only later. */
#define CAN_TAKE(o) \
  (moves < MOVES && IS(up, o) && !IS(NAMED | undecided | record[o], o) && \
   (holders & up & (in_memory | GOOD_ROWS & sound)))
#define HAS_VACANCY (holders == BIT(0) || holders == BIT(1) || holders == BIT(2))
inline take(o, replaced) {
  moves++;
  ADD(in_memory, o);
  ADD(undecided, o);
  DROP(holders, replaced);
  ADD(holders, o);
  DROP(waiting, replaced);
  if
  :: IS(has_disk, replaced) && RULE(6) -> ADD(formers, replaced)
  :: else
  fi;
  waiting = (formers -> waiting | BIT(o) : 0)
}

/* Whether the commit comes or not, the owner cannot tell the two apart. */
inline offer_in_vain(o) {
  moves++;
  ADD(in_memory, o);
  ADD(undecided, o)
}

#define CAN_END_WAIT(o) \
  (IS(waiting & holders & up & ~undecided, o) && \
   (IS(sound & GOOD_ROWS, o) || !is_pinned && IS(in_memory & ~sound, o)))
inline end_wait(o) {
  DROP(waiting, o);
  if
  :: waiting == 0 -> release_formers()
  :: else
  fi
}

/* ---- An owner. */

inline forget_memory(o) {
  DROP(in_memory, o);
  DROP(is_outdated, o);
  closed[o] = NOBODY
}

inline erase_row(o) {
  DROP(on_disk, o);
  DROP(rotten, o)
}

inline hear(o) {
  record[o] = holders;
  DROP(undecided, o);
  DROP(unaware, o);
  if
  :: WAS_READ_FOR(o) && (IS(is_outdated, o) || !IS(holders, closed[o])) ->
    closed[o] = NOBODY;
    DROP(is_outdated, o)
  :: else
  fi;
  if
  :: !IS(holders, o) -> forget_memory(o)
  :: else
  fi;
  if
  :: !IS(NAMED, o) -> erase_row(o)
  :: else
  fi
}

inline go_down(o) {
  DROP(up, o);
  DROP(undecided, o);
  record[o] = 0;
  forget_memory(o)
}

/* With its pool kept. The heir may never reach the masters, and its fence counts from its claim. */
inline restart(o) {
  record[o] = 0;
  closed[o] = NOBODY;
  DROP(is_outdated, o);
  undecided = undecided | in_memory & BIT(o)
}

inline boot(o) {
  ADD(up, o);
  fence(o)
}

#define KNOWS_IT_HOLDS(o) (IS(record[o], o) && !IS(undecided, o))
#define SHARE(p, o) (IS(up & in_memory, p) && KNOWS_IT_HOLDS(p) && IS(record[p], o))
inline tell_of_closing(o) {
  for (i : 0 .. N - 1) {
    if
    :: i != o && SHARE(i, o) ->
      closed[i] = o;
      DROP(is_outdated, i)
    :: i != o && IS(up & in_memory, i) && IS(undecided, o) && !RULE(3) -> closed[i] = o
    :: else
    fi
  }
}

/* It asks nobody. A read-back has a rotten row written again, if the value is in memory. */
inline close(o, reads_back) {
  had = COPIES;
  if
  :: IS(in_memory & ~on_disk, o) && (!IS(undecided, o) || RULE(1)) -> ADD(on_disk, o)
  :: IS(in_memory & on_disk, o) && reads_back && RULE(2) -> DROP(rotten, o)
  :: else
  fi;
  if
  :: reads_back && IS(on_disk, o) && (!IS(rotten, o) || !RULE(2)) &&
     (KNOWS_IT_HOLDS(o) || !RULE(3)) -> tell_of_closing(o)
  :: else
  fi;
  go_down(o);
  assert(COPIES || !had || IS(rotten, o))
}

/* A holder that gives its word has read its copy. */
#define STAYS(p, o) \
  (p != o && IS(record[o], p) && IS(up & (in_memory | GOOD_ROWS & sound), p) && \
   (IS(record[p], p) && IS(record[p], o) || IS(undecided, p)) && \
   (IS_CURRENT(o) || !RULE(5)))
#define IS_ON_CLOSED_DISK(o) \
  (WAS_READ_FOR(o) && \
   (IS_CURRENT(o) && IS(holders & ~up, closed[o]) && !IS(is_outdated, o) || !RULE(4)))
#define CAN_LEAVE(o) \
  (IS(up & ~sound, o) && \
   (!IS(in_memory, o) || IS_ON_CLOSED_DISK(o) || \
    !IS(undecided, o) && (STAYS(0, o) || STAYS(1, o) || STAYS(2, o))))
#define IS_EXCUSED(o) \
  (IS(unaware, o) && record[o] == holders && (has_lost_disk || !is_pinned))
inline leave(o) {
  had = (IS_EXCUSED(o) -> 0 : COPIES);
  go_down(o);
  assert(COPIES || !had)
}

/* ---- Losses, and the operator. */

inline cut_power(o) {
  unaware = (IS(in_memory & ~GOOD_ROWS, o) -> ALL : unaware);
  go_down(o)
}

inline rot(o) {
  ADD(rotten, o);
  unaware = ALL;
  has_lost_disk = true
}

/* Its successor has an empty disk, and the record names it for as long as the old one is awaited. */
inline lose_disk(o) {
  go_down(o);
  erase_row(o);
  fence(o);
  unaware = ALL;
  has_lost_disk = true
}

#define CAN_REMOVE(o) (IS(NAMED & ~up, o) && (COPIES != BIT(o) || !RULE(7)))
inline remove(o) {
  had = COPIES;
  lose_disk(o);
  unname(o);
  assert(COPIES || !had)
}

#define STEP(guard, ...) :: d_step { guard -> __VA_ARGS__; check() }
#define FAULT(guard, ...) STEP(faults < FAULTS && guard, faults++; __VA_ARGS__)
#define OTHER(o, k) ((o + k) % N)

proctype owner(byte me) {
end:
  do
  STEP(IS(up, me), hear(me))
  STEP(CAN_TAKE(me) && IS(holders, OTHER(me, 1)), take(me, OTHER(me, 1)))
  STEP(CAN_TAKE(me) && IS(holders, OTHER(me, 2)), take(me, OTHER(me, 2)))
  STEP(CAN_TAKE(me) && HAS_VACANCY, take(me, NOBODY))
  STEP(CAN_TAKE(me), offer_in_vain(me))
  STEP(CAN_END_WAIT(me), end_wait(me))
  STEP(IS(up & sound & in_memory & ~on_disk, me) && KNOWS_IT_HOLDS(me), ADD(on_disk, me))
  STEP(IS(up & sound & in_memory & GOOD_ROWS, me) && KNOWS_IT_HOLDS(me), forget_memory(me))
  STEP(!IS(up, me), boot(me))
  FAULT(IS(up & sound, me), close(me, true))
  FAULT(IS(up & sound, me), close(me, false))
  FAULT(CAN_LEAVE(me), leave(me))
  FAULT(IS(up & in_memory, me), restart(me))
  FAULT(IS(up & has_disk, me), sound = sound ^ BIT(me))
  FAULT(IS(up & in_memory & GOOD_ROWS, me), rot(me))
  FAULT(IS(up, me), cut_power(me))
  FAULT(!has_lost_disk, lose_disk(me))
  FAULT(CAN_REMOVE(me), remove(me))
  od
}

/* The put has just been acknowledged. Any of the disks may be bad or absent from the start. */
init {
  atomic {
    holders = BIT(0) | BIT(1);
    in_memory = holders;
    record[0] = holders;
    record[1] = holders;
    select(has_disk : 0 .. 7);
    select(sound : 0 .. 7);
    sound = sound & has_disk;
    if
    :: is_pinned = true
    :: skip
    fi;
    run owner(0); run owner(1); run owner(2)
  }
}
