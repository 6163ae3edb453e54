/* A fork. A group of three commits one proposal after its backups were taken, falls idle, and loses
 * power. The backups may then have passed a roll call, for want of witnesses, and run by themselves:
 * in later terms, with a proposal of their own, and for longer than a commit history lasts. Now each master
 * runs on its backup or on its right disk, and hears the owner that has seen the true proposal, one
 * that has seen the false, both or neither.
 *
 * No log leads whose master knows that it lacks the true proposal. No disk of either side gives up a
 * proposal that it has applied, whoever speaks. If the backups never ran, any disk with the true
 * proposal is elected, and all the others follow it.
 *
 *   BREAK=1  a log that lacks what an owner has seen does not lead
 *   BREAK=2  a term span that a commit history has forgotten counts as one that it lacks
 *   BREAK=3  a replica follows no leader that lacks what it has applied
 *   BREAK=4  not even if an owner has seen what it lacks itself
 *   BREAK=5  it writes down that an idle group's last proposal is committed
 *   BREAK=6  a log that an owner doubts still sets the floor
 *   BREAK=7  a learner sets none if it has only empty entries beyond a voter
 *   BREAK=8  that voter has the best log
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define HAS(set, n) (((set) >> (n)) & 1)
#define EACH(i) for (i : 0 .. 2)
#define EVERYONE 7

/* A log is the set of its proposals beyond the backup, and so is what a master hears from owners. */
#define TRUE_ONE 1
#define FALSE_ONE 2

/* Where logs end, in Raft's order. The backups' own may end before the true one, or after it. */
#define TRUE_END 2
#define LEARNERS_END 4

byte log[3], applied[3], heard[3], ends[3];
byte holders, false_end, false_log, learner;
bool has_forgotten; /* the false history's record of commits has gone beyond the true proposal */
byte m;
hidden byte i, floor, best_lacks_it, some_has_it;

#define SEEMS_TO_HAVE(n) (log[n] | (has_forgotten && log[n] == FALSE_ONE && !RULE(2) -> TRUE_ONE : 0))
#define IS_BEHIND(n) ((heard[n] & ~SEEMS_TO_HAVE(n)) != 0)
#define MAY_LEAD(n) (ends[n] >= floor && (!IS_BEHIND(n) || !RULE(1)))
#define FOLLOWS(n) ((applied[n] & ~log[m]) == 0 || !RULE(3) || (IS_BEHIND(n) && !RULE(4)))

inline start(n) {
  if
  :: HAS(holders, n) -> log[n] = TRUE_ONE; ends[n] = TRUE_END
  :: !HAS(holders, n)
  :: log[n] = false_log; ends[n] = false_end
  fi;
  applied[n] = (RULE(5) -> log[n] : 0);
  if
  :: heard[n] = 0
  :: heard[n] = TRUE_ONE
  :: heard[n] = false_log
  :: heard[n] = TRUE_ONE | false_log
  fi
}

inline take_census() {
  floor = 0;
  EACH(i) { floor = (ends[i] > floor && (!IS_BEHIND(i) || RULE(6)) -> ends[i] : floor) }
}

inline meet() {
  if :: holders = 3 :: holders = EVERYONE fi;
  if :: false_end = 0 :: false_end = TRUE_END - 1 :: false_end = TRUE_END + 1 fi;
  if :: false_end > 0 -> false_log = FALSE_ONE :: true fi;
  if :: false_log && false_end > TRUE_END -> has_forgotten = true :: true fi;
  start(0); start(1); start(2);
  select(m : 0 .. 2);
  d_step {
    take_census();
    assert(MAY_LEAD(m) || false_end > 0 || log[m] != TRUE_ONE);
    if
    :: MAY_LEAD(m) ->
         assert(log[m] == TRUE_ONE || !(heard[m] & TRUE_ONE));
         EACH(i) {
           assert(FOLLOWS(i) == ((log[i] & ~log[m]) == 0));
           assert(log[i] != TRUE_ONE || ends[m] > 0) /* A log that merely lags begins no fork. */
         }
    :: else
    fi
  }
}

/* No owner speaks, and the learner's log ends in the empty entry of a later term. */
inline elect_beside_a_learner() {
  EACH(m) {
    if :: log[m] = 0 :: log[m] = TRUE_ONE :: log[m] = FALSE_ONE fi;
    if :: ends[m] = 1 :: ends[m] = 2 fi
  }
  select(m : 0 .. 2);
  if :: learner = 0 :: learner = TRUE_ONE fi;
  d_step {
    take_census();
    best_lacks_it = false; some_has_it = false;
    EACH(i) {
      best_lacks_it = best_lacks_it || (ends[i] == floor && log[i] != learner);
      some_has_it = some_has_it || log[i] == learner
    }
    floor = ((RULE(8) -> best_lacks_it : !some_has_it) || !RULE(7) -> LEARNERS_END : floor);
    assert(floor < LEARNERS_END || log[0] != learner || log[1] != learner || log[2] != learner);
    assert(ends[m] < floor || (learner & ~log[m]) == 0)
  }
}

active proctype group() {
  if
  :: atomic { meet() }
  :: atomic { elect_beside_a_learner() }
  fi
}
