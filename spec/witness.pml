/* Master 0 was a group's only voter when its backup was taken. Masters 1 and 2 have joined since,
 * which left a stamp, and a value was saved in an owner. Then all lose power, and master 0 is
 * restored. Each master starts whenever it likes, and anybody may go unheard for any time. Master 0
 * may pass a roll call among owners that know no better, commit entries, and change its own members.
 *
 * The owner never takes an answer that lacks the value, no good disk is emptied, and a replica that
 * acknowledges the true leader's log has it. The false history is not overwritten either, until the
 * operator wipes it. Whatever has happened, the good disks can still elect. That takes for granted
 * that no owner of the false history speaks for it.
 *
 *   BREAK=1  an owner takes nothing from a history that lacks a stamp which it has seen
 *   BREAK=2  a master takes no log or dismissal from such a history
 *   BREAK=3  a census passes over such a log, however long it is
 *   BREAK=4  a replica votes for no log that lacks what it has applied
 *   BREAK=5  and follows none
 *   BREAK=6  stamps are random, and not merely counted
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define EACH(i) for (i : 0 .. 2)

/* A history is the set of its stamps. */
#define TRUE_STAMP 1
#define FALSE_STAMP (RULE(6) -> 2 : 1)
#define HAS(history, stamps) (((history) & (stamps)) == (stamps))

/* Logs are compared by the ids of their last entries, which two histories can share. */
#define CHANGE 1
#define SAVE 2
#define LONGEST 3

byte history[3], known[3], last[3], floor[3];
bool has_value[3], runs[3], has_floor[3], leads[3];
bool has_forked; /* master 0 has been elected, and so has applied an entry of its own */
byte m, other;
hidden byte i, best;

#define ACCEPTS(who, from) (HAS(history[from], known[who]) || !RULE(2))
#define IS_CURRENT(who) HAS(history[who], known[who])
#define IS_ALONE(who) (who == 0 && !has_value[0])
#define IS_FORKED(who) (who == 0 && has_forked)

inline hear(who, from) {
  known[who] = (HAS(history[from], known[who]) -> history[from] : known[who])
}

active proctype fleet() {
  atomic {
    history[1] = TRUE_STAMP; known[1] = TRUE_STAMP; last[1] = SAVE; has_value[1] = true;
    history[2] = TRUE_STAMP; known[2] = TRUE_STAMP;
    if /* Masters 0 and 1 may have saved it by themselves. Master 2 may never have stopped. */
    :: last[2] = SAVE; has_value[2] = true
    :: last[2] = CHANGE
    :: last[2] = CHANGE; runs[2] = true; has_floor[2] = true
    fi
  }
end:
  do
  :: atomic {
       select(m : 0 .. 2);
       select(other : 0 .. 2);
       if
       :: !runs[m] -> runs[m] = true
       :: runs[m] && runs[other] && m != other -> hear(m, other)
       :: leads[m] && !IS_CURRENT(m) -> leads[m] = false

       /* The false history. */
       :: runs[m] && IS_ALONE(m) && IS_CURRENT(m) && !leads[m] ->
            has_floor[m] = true; floor[m] = 0; leads[m] = true; has_forked = true
       :: leads[m] && IS_ALONE(m) && last[m] < LONGEST -> last[m]++
       :: leads[m] && IS_ALONE(m) && IS_CURRENT(m) ->
            history[m] = FALSE_STAMP; known[m] = FALSE_STAMP
       :: leads[m] && IS_ALONE(m) && runs[other] && m != other && ACCEPTS(other, m) ->
            assert(false) /* It dismisses a good disk. */

       /* The true one. */
       :: runs[0] && runs[1] && runs[2] && !has_floor[m] && known[m] == TRUE_STAMP ->
            best = 0;
            EACH(i) {
              best = ((HAS(history[i], known[m]) || !RULE(3)) && last[i] > best -> last[i] : best)
            }
            assert(best == SAVE); /* Nobody could be elected with a higher floor. */
            has_floor[m] = true; floor[m] = best
       :: m != other && !IS_ALONE(m) && has_floor[m] && last[m] >= floor[m] && runs[other] ->
            hear(other, m);
            if
            :: has_floor[other] && ACCEPTS(other, m) && last[m] >= last[other] &&
               last[m] >= floor[other] && (!IS_FORKED(other) || !RULE(4)) ->
                 assert(has_value[m]);
                 leads[m] = true
            :: else
            fi
       :: leads[m] && !IS_ALONE(m) && m != other && has_floor[other] ->
            hear(other, m);
            if
            :: has_floor[other] && ACCEPTS(other, m) && (!IS_FORKED(other) || !RULE(5)) ->
                 assert(!IS_FORKED(other));
                 has_value[other] = true; last[other] = last[m]; history[other] = history[m]
            :: else
            fi

       /* The owner asks, or tells what it knows. */
       :: leads[m] && (HAS(history[m], TRUE_STAMP) || !RULE(1)) -> assert(has_value[m])
       :: runs[m] -> known[m] = known[m] | TRUE_STAMP
       :: else
       fi;
       assert(IS_CURRENT(1) && IS_CURRENT(2));
       m = 0; other = 0
     }
  od
}
