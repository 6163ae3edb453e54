/* A group of three commits one proposal after its backups were taken, falls idle, and loses power.
 * It may have committed an earlier one since the backups too, which then every right disk has.
 * The backups may then have run by themselves: in later terms, with a proposal of their own, and
 * for longer than a chronicle lasts. Now each master runs on its backup or on its right disk, and
 * hears the owner that has seen the true proposal, one that has seen the false, both or neither.
 *
 * No log leads whose master knows that it lacks the proposal. A right disk that has applied it keeps
 * it, unless an owner of the false history speaks. No census passes over it while most disks are
 * right or its witness is heard, and if both are so, a right disk can be elected.
 *
 * Logs with the same proposals may differ in empty entries. Then no learner keeps the voters from
 * electing, and each voter follows whoever is elected. No proposal is given up for that.
 *
 *   BREAK=1  a log that lacks what an owner has seen does not lead
 *   BREAK=2  a reign that a chronicle has forgotten counts as one that it lacks
 *   BREAK=3  a replica takes no entries from a leader that lacks what it has applied
 *   BREAK=4  it writes down that an idle group's last proposal is committed
 *   BREAK=5  a census takes no floor from a doubted log that lacks what other voters have applied
 *   BREAK=6  those voters are a majority
 *   BREAK=7  and no owner doubts one of them
 *   BREAK=8  but the others may lag
 *   BREAK=9  a replica takes the snapshot of a leader that lacks only its empty entries
 *   BREAK=10 but not if it lacks a proposal, even one that the replica has yet to apply
 *   BREAK=11 a census takes no floor from a learner that has only empty entries beyond a voter
 *   BREAK=12 that voter has the best log
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define EACH(i) for (i : 0 .. 2)
#define EVERYONE 7

/* A log is the set of its proposals beyond the backup, and so is what a master hears from owners. */
#define TRUE_ONE 1
#define FALSE_ONE 2
#define EARLIER_ONE 4

/* Where logs end, in Raft's order. The backups' own may end before the true one, or after it. */
#define EARLIER_END 1
#define TRUE_END 3
#define LEARNERS_END 5

byte log[3], applied[3], heard[3], ends[3];
byte right, holders, earlier, false_end, false_log, learner;
bool has_forgotten; /* the false history's chronicle has gone beyond the true proposal */
byte m;
hidden byte i, j, ahead, undoubted, counted, floor, electable, witnessed;

#define SEEMS_TO_HAVE(n) (log[n] | (has_forgotten && !HAS(right, n) && !RULE(2) -> TRUE_ONE : 0))
#define IS_BEHIND(n) ((heard[n] & ~SEEMS_TO_HAVE(n)) != 0)
#define MAY_LEAD(n) (ends[n] >= floor && (!IS_BEHIND(n) || !RULE(1)))

inline start(n) {
  if
  :: right = right | BIT(n);
     log[n] = earlier | (HAS(holders, n) -> TRUE_ONE : 0);
     applied[n] = (RULE(4) -> log[n] : 0);
     ends[n] = (HAS(holders, n) -> TRUE_END : (earlier -> EARLIER_END : 0))
  :: log[n] = false_log; applied[n] = false_log; ends[n] = false_end
  fi;
  if
  :: heard[n] = 0
  :: heard[n] = TRUE_ONE
  :: heard[n] = false_log
  :: heard[n] = TRUE_ONE | false_log
  fi
}

inline take_census() {
  counted = 0; floor = 0; electable = 0; witnessed = 0;
  EACH(i) {
    ahead = 0; undoubted = 0;
    EACH(j) {
      ahead = ahead + ((applied[j] & ~log[i]) && (!IS_BEHIND(j) || RULE(8)));
      undoubted = undoubted + ((applied[j] & ~log[i]) && !IS_BEHIND(j))
    }
    if
    :: IS_BEHIND(i) && ahead >= (RULE(6) -> 2 : 1) && (undoubted || !RULE(7)) && RULE(5)
    :: else -> counted = counted | BIT(i); floor = (ends[i] > floor -> ends[i] : floor)
    fi;
    witnessed = witnessed | ((heard[i] & TRUE_ONE) << i)
  }
  EACH(i) { electable = electable | (MAY_LEAD(i) << i) }
}

#define GIVES_WAY(n) (RULE(9) && ((RULE(10) -> log[n] : applied[n]) & ~log[m]) == 0)

/* No owner speaks. Voter m has a best log, and any two logs differ in committed empty entries. */
inline differ_in_empty_entries() {
  EACH(m) {
    if :: log[m] = 0 :: log[m] = TRUE_ONE :: log[m] = FALSE_ONE fi;
    if :: applied[m] = log[m] :: applied[m] = 0 fi;
    if :: ends[m] = 1 :: ends[m] = 2 fi
  }
  select(m : 0 .. 2);
  if :: learner = 0 :: learner = TRUE_ONE fi;
  d_step {
    floor = 0; counted = !RULE(11); ahead = 0;
    EACH(i) { floor = (ends[i] > floor -> ends[i] : floor) }
    EACH(i) {
      counted = counted || (ends[i] == floor && log[i] != learner);
      ahead = ahead || log[i] == learner
    }
    floor = (counted && (RULE(12) || !ahead) -> LEARNERS_END : floor);
    assert(floor < LEARNERS_END || log[0] != learner || log[1] != learner || log[2] != learner);
    if
    :: ends[m] >= floor ->
         assert((learner & ~log[m]) == 0);
         EACH(i) { assert(GIVES_WAY(i) == ((log[i] & ~log[m]) == 0)) }
    :: else
    fi
  }
}

active proctype group() {
  if
  :: atomic { differ_in_empty_entries(); goto done }
  :: true
  fi;
  atomic {
    if :: holders = 3 :: holders = EVERYONE fi;
    if :: earlier = EARLIER_ONE :: true fi;
    if :: false_end = 0 :: false_end = TRUE_END - 1 :: false_end = TRUE_END + 1 fi;
    if :: false_end > 0 -> false_log = FALSE_ONE :: true fi;
    if :: false_log && false_end > TRUE_END -> has_forgotten = true :: true fi;
    start(0); start(1); start(2);
    select(m : 0 .. 2);
    d_step {
      take_census();
      assert((right & holders & ~counted) == 0 || (COUNT(right) < 2 && witnessed != EVERYONE));
      assert((electable & right) || COUNT((earlier -> right : right & holders)) < 2 ||
             heard[0] != TRUE_ONE || heard[1] != TRUE_ONE || heard[2] != TRUE_ONE);
      if
      :: HAS(electable, m) && !(log[m] & TRUE_ONE) ->
           assert(!HAS(witnessed, m));
           EACH(i) { /* Does it overwrite a right disk? */
             assert(!(log[i] & TRUE_ONE) || IS_BEHIND(i) || (applied[i] && RULE(3)))
           }
      :: else
      fi
    }
  }
done:
  skip
}
