/* Masters 0, 1 and 2 are a group's voters. Master 3 gains a vote, master 0 loses its own, and writes
 * are committed, each on any majority. Then all lose power. Some are gone for good, and any of the
 * others may be down, out of another's reach, or running on an empty folder while its disk is away.
 * The operator names as gone only masters that are. No floor may lack a committed entry, and no
 * reset may be given while the disks that are left could go on.
 *
 * An order may also be forged, and name masters that run. That is safe too, if each of those is linked
 * to the master that obeys, or heard by an owner, whether or not that owner reaches the master.
 *
 * The history is one line, so a log is only its length. Of the masters that have a vote in the end,
 * one may have an old copy of its disk. rejoin.pml covers what follows from a floor.
 *
 *   BREAK=1  only the operator gives a voter up, and never an empty disk at its address
 *   BREAK=2  `recover` waits until every master on the operator's list is heard or named as gone
 *   BREAK=3  a census that gives a voter up includes every master that the tool heard
 *   BREAK=4  `reset` waits like `recover`
 *   BREAK=5  a master gives a voter up only while an owner reaches it
 *   BREAK=6  and only in a census that includes every master that the owner hears
 *   BREAK=7  and every master that it is linked to
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define N 4
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define EACH(i) for (i : 0 .. N - 1)
#define MAYBE(set, from, m) if :: HAS(from, m) -> set = set | BIT(m) :: true fi
#define SOME(set, from) \
  set = 0; MAYBE(set, from, 0); MAYBE(set, from, 1); MAYBE(set, from, 2); MAYBE(set, from, 3)

/* The entries. The odd ones are writes, which also put the commit of the change before on disk. */
#define PROMOTION 2
#define DEMOTION 4
#define LAST 5
#define VOTERS(log) ((log > DEMOTION -> 14 : (log > PROMOTION -> 15 : 7)))
#define NEXT_VOTERS(log) VOTERS(log + 1)
#define ALL_VOTERS(log) (VOTERS(log) | NEXT_VOTERS(log))
#define EVERYONE 15

byte log[N];
byte committed;
byte gone;    /* for good */
byte running; /* on their own disks */
byte some;
byte linked, needed;
hidden byte i, best;

inline find_best(set) {
  best = 0;
  EACH(i) { best = (HAS(set, i) && log[i] > best -> log[i] : best) }
}

#define CAN_VOUCH(set) (IS_MAJORITY(set, VOTERS(best)) && IS_MAJORITY(set, NEXT_VOTERS(best)))

/* The tool has heard all that run. Without the operator's list, it knows only the best log's. */
#define MAY_ORDER(rule) (((RULE(rule) -> EVERYONE : ALL_VOTERS(best)) & ~running & ~gone) == 0)

inline take_census(given_up) {
  find_best(some);
  assert(best >= committed || (ALL_VOTERS(best) & ~some & ~(given_up)) || !CAN_VOUCH(some))
}

/* The owner hears those that are not linked. */
inline obey_forgery() {
  SOME(linked, running);
  if
  :: needed = (RULE(6) -> running & ~linked : 0)
  :: !RULE(5) -> needed = 0 /* It does not reach this master. */
  fi;
  needed = needed | (RULE(7) -> linked : 0);
  if
  :: (needed & ~some) == 0 -> take_census(EVERYONE)
  :: else
  fi
}

active proctype fleet() {
  do
  :: atomic {
       committed < LAST ->
       SOME(some, EVERYONE);
       if
       :: IS_MAJORITY(some, VOTERS(committed + 1)) ->
            committed++;
            EACH(i) { log[i] = (HAS(some, i) -> committed : log[i]) }
       :: else
       fi;
       some = 0
     }
  :: committed == LAST -> break
  od;

  atomic {
    /* Master 0 has been removed, so its disk may be gone beside one bad disk of the three. */
    SOME(gone, 1);
    select(some : 1 .. 3);
    if
    :: gone = gone | BIT(some)
    :: do :: log[some] > 0 -> log[some]-- :: break od
    fi;
    SOME(running, ~gone);
    SOME(some, running); /* those that one master hears */
    if
    :: take_census((RULE(1) -> 0 : ~running))
    :: find_best(running);
       if
       :: MAY_ORDER(2) && (some == running || !RULE(3)) -> take_census(gone)
       :: (running | gone) == EVERYONE -> obey_forgery()
       :: MAY_ORDER(4) -> assert(CAN_VOUCH(running))
       :: else
       fi
    fi
  }
}
