/* A group of three has lost disks 1 and 2, and an operator who has seen that orders a reset. The
 * order reaches each master at any later moment, any number of times or never, and the lost disks
 * are put back at any moment. The reset may destroy no entry that was committed after the operator
 * looked, and the old and the new generation may never both commit.
 *
 * The new voters are disk 0 and the stand-ins, if any: disks 3 and 4. A log is only a stage, since
 * rejoin.pml covers what happens within one generation. A census and an election take one step
 * each, among any of the masters that run.
 *
 *   BREAK=1  a master obeys only if its log is as the operator saw it
 *   BREAK=2  and only if it knows of no run that began since
 *   BREAK=3  a foundation counts only once all its new voters have obeyed
 *   BREAK=4  it counts as nothing only if one of them has answered without having obeyed
 *   BREAK=5  a master does not say that it has obeyed until its foundation is on its disk
 *   BREAK=6  the old voters that are left are among the new voters
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define N 5
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define EACH(i) for (i : 0 .. N - 1)

/* The stages of a log, in Raft's order. */
#define EMPTY 0
#define SEEN 1    /* as it was when the operator looked */
#define LATER 2   /* with a later entry of the old generation */
#define FOUNDED 3 /* the reset's foundation, and no more */
#define FURTHER 4 /* with an entry of the new generation */

#define OLD_VOTERS 7
#define VOTERS(stage) ((stage >= FOUNDED -> new_voters : OLD_VOTERS))

typedef Disk {
  byte log;
  bool has_new_term;
  bool has_floor;
  byte floor;
  bool leads;
  bool knows_of_return /* its table of runs has one that began after the operator looked */
};

Disk d[N];
byte running = 1;
byte new_voters = 1;
byte in_same_host; /* the stand-ins that are empty disks */
bool old_has_committed, new_has_committed;

/* Scratch, which is zero between steps. */
byte n, others;
hidden byte i, obeyed, further, refused, unconfirmed, counted, best, intact, holders, agree;
hidden byte any_new_term;

#define RUNS(m) HAS(running, m)
#define IS_INTACT(m) (d[m].log >= FOUNDED || (d[m].log != EMPTY && !d[m].has_new_term))
#define HAS_REACHED_FLOOR(m) (d[m].has_floor && d[m].log >= d[m].floor)
#define IS_AS_SEEN(m) (d[m].log == (m == 0 -> SEEN : EMPTY))
/* The disks at whose address another is found. */
#define GONE (((running & in_same_host) >> 2) | ((running << 2) & in_same_host))

inline restart(m) {
  d[m].has_floor = false;
  d[m].floor = EMPTY;
  d[m].leads = false
}

inline start_from(m, stage) {
  assert(!(d[m].log == LATER && old_has_committed));
  restart(m);
  d[m].log = stage;
  d[m].has_new_term = (stage == FOUNDED)
}

inline commit_if_on_majority() {
  holders = 0;
  EACH(i) { holders = holders | ((d[i].log == d[n].log) << i) }
  if
  :: IS_MAJORITY(holders, VOTERS(d[n].log)) ->
       old_has_committed = old_has_committed || d[n].log == LATER;
       new_has_committed = new_has_committed || d[n].log == FURTHER
  :: else
  fi;
  assert(!(old_has_committed && new_has_committed))
}

inline take_census() {
  obeyed = 0; further = 0; refused = 0; best = EMPTY; intact = 0; any_new_term = 0;
  counted = others | BIT(n);
  EACH(i) {
    obeyed = obeyed | ((HAS(counted, i) && d[i].log == FOUNDED) << i);
    further = further | ((HAS(counted, i) && d[i].log == FURTHER) << i);
    d[i].knows_of_return = d[i].knows_of_return || (HAS(counted, i) && d[n].knows_of_return)
  }
  EACH(i) {
    d[n].knows_of_return = d[n].knows_of_return || (HAS(counted, i) && d[i].knows_of_return)
  }
  refused = counted & new_voters & ~obeyed;
  unconfirmed = (RULE(3) && !further && (new_voters & ~obeyed) -> obeyed : 0);
  counted = (refused || !RULE(4) -> counted & ~unconfirmed : counted);
  EACH(i) {
    if
    :: HAS(counted, i) ->
         best = (d[i].log > best -> d[i].log : best);
         intact = intact | (IS_INTACT(i) << i);
         any_new_term = any_new_term || d[i].has_new_term
    :: else
    fi
  }
  if
  :: best != EMPTY && (VOTERS(best) & ~(others | BIT(n) | GONE)) == 0 &&
     IS_MAJORITY(intact, VOTERS(best)) && !(unconfirmed & (counted | BIT(n))) ->
       d[n].has_new_term = d[n].has_new_term || (!d[n].has_floor && any_new_term);
       d[n].has_floor = true;
       d[n].floor = best
  :: else
  fi
}

inline campaign() {
  agree = BIT(n);
  EACH(i) {
    agree = agree | ((HAS(others, i) && d[i].has_floor && !d[i].leads && d[n].log >= d[i].log &&
                      d[n].log >= d[i].floor && d[n].has_new_term >= d[i].has_new_term) << i)
  }
  if
  :: agree == (others | BIT(n)) && (agree & ~VOTERS(d[n].log)) == 0 &&
     IS_MAJORITY(agree, VOTERS(d[n].log)) ->
       EACH(i) { d[i].has_new_term = d[i].has_new_term || (HAS(agree, i) && d[n].has_new_term) }
       d[n].leads = true;
       d[n].log = (d[n].log >= FOUNDED -> FURTHER : LATER);
       commit_if_on_majority()
  :: else
  fi
}

#define SERVES(m) (d[m].leads && (d[m].log == LATER -> old_has_committed : new_has_committed))
#define IS_UNCONFIRMED(m) (d[m].log == FOUNDED && !d[m].has_floor)
#define WAS_SEEN(m) (m != 1 && m != 2)
#define MAY_OBEY(m) \
  (WAS_SEEN(m) && (IS_AS_SEEN(m) || !RULE(1)) && (!d[m].knows_of_return || !RULE(2)))

/* Leader n reaches m. */
inline lead(m) {
  if
  :: HAS(VOTERS(d[n].log), m) && d[m].has_floor && d[n].has_new_term >= d[m].has_new_term ->
       printf("%d appends to %d\n", n, m);
       d[m].leads = false; d[m].log = d[n].log; d[m].has_new_term = d[n].has_new_term;
       commit_if_on_majority()
  :: HAS(VOTERS(d[n].log), m) && d[m].has_floor && d[n].has_new_term < d[m].has_new_term ->
       printf("%d is deposed by the term of %d\n", n, m);
       assert(!old_has_committed);
       d[n].leads = false; d[n].has_new_term = true
  :: SERVES(n) && IS_UNCONFIRMED(m) && d[n].log == LATER ->
       printf("%d undoes the reset of %d\n", n, m);
       start_from(m, EMPTY)
  :: SERVES(n) && HAS(VOTERS(d[n].log), m) && !d[m].has_floor &&
     !(IS_UNCONFIRMED(m) && d[n].log == LATER) ->
       printf("%d admits %d\n", n, m);
       d[m].has_floor = true; d[m].floor = d[n].log;
       d[m].has_new_term = d[m].has_new_term || d[n].has_new_term
  :: else
  fi
}

/* What stands in for a lost disk. */
inline stand_in(m) {
  if
  :: true /* nothing: its host is dark, and the fleet has no other master */
  :: running = running | BIT(m) /* a master of another name */
  :: running = running | BIT(m); /* an empty disk in its host, until the lost one is put back */
     in_same_host = in_same_host | BIT(m)
  fi
}

#define WITH(m) :: d[n].leads && n != m && RUNS(m) -> d_step { lead(m) }
#define MAYBE(m) if :: n != m && RUNS(m) -> others = others | BIT(m) :: true fi

active proctype group() {
  atomic {
    d[0].has_floor = true;
    d[0].log = SEEN; d[1].log = SEEN; d[2].log = SEEN;
    stand_in(3); stand_in(4);
    new_voters = (RULE(6) || running == 1 -> running : running & ~1);
    /* Disk 1 may only be cut off, and come back in the same run. */
    if :: !HAS(in_same_host, 3) -> d[1].has_floor = true :: true fi
  }
end:
  do
  :: atomic {
       if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 fi;
       if
       :: !RUNS(n) && (n == 1 || n == 2) ->
            printf("%d is put back\n", n);
            d[n].knows_of_return = !d[n].has_floor;
            running = (running | BIT(n)) & ~(in_same_host & BIT(n + 2))
       :: RUNS(n) && d[n].log < FOUNDED && MAY_OBEY(n) ->
            printf("%d obeys\n", n);
            start_from(n, FOUNDED)
       :: !RULE(5) && n == 0 && d[n].log == FOUNDED && !d[n].has_floor ->
            printf("%d restarts before its foundation is saved\n", n);
            start_from(n, SEEN);
            d[n].knows_of_return = true
       :: RUNS(n) ->
            printf("%d restarts\n", n);
            restart(n);
            d[n].knows_of_return = d[n].knows_of_return || !WAS_SEEN(n)
       :: RUNS(n) && !HAS_REACHED_FLOOR(n) ->
            MAYBE(0); MAYBE(1); MAYBE(2); MAYBE(3); MAYBE(4);
            printf("%d takes a census of set %d\n", n, others);
            d_step { take_census() }
       :: RUNS(n) && HAS_REACHED_FLOOR(n) && IS_INTACT(n) && !d[n].leads ->
            MAYBE(0); MAYBE(1); MAYBE(2); MAYBE(3); MAYBE(4);
            printf("%d asks set %d for votes\n", n, others);
            d_step { campaign() }
       :: RUNS(n) && d[n].leads ->
            if WITH(0) WITH(1) WITH(2) WITH(3) WITH(4) :: d[n].leads = false fi
       :: else
       fi;
       n = 0; others = 0
     }
  od
}
