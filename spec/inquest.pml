/* Master 0 is given a forged order to reset a group that has lost nothing. It may be one of the
 * voters, or have missed a change of members, or a reset that the owner has followed. Any other
 * master may be out of its reach, or of the owner's, and the owner may not reach master 0.
 *
 * It obeys only if an owner of its own fleet reaches it and hears no majority of the true voters.
 * That cannot be told from a true loss. reset.pml covers what follows from obeying.
 *
 *   BREAK=1  a master takes the census itself
 *   BREAK=2  it obeys only while an owner reaches it
 *   BREAK=3  and no disk that the owner hears has failed to testify
 *   BREAK=4  even one that the logs do not name as a voter
 *   BREAK=5  nor does it while an owner of another fleet hears no master of its own
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define MAYBE(set, m) if :: HAS(voters, m) -> set = set | BIT(m) :: true fi
#define SOME(set) MAYBE(set, 1); MAYBE(set, 2); MAYBE(set, 3); MAYBE(set, 4)

#define FOUNDERS 7

byte voters;
bool has_missed_reset, is_reached;
byte testified = 1;
byte heard = 1; /* by the owner */

/* Any true voter that testifies has the best log. */
#define NAMED ((testified & voters -> voters : FOUNDERS))
#define SILENT (heard & ~testified & (RULE(4) -> ~0 : NAMED))
#define IS_ORPHANED (has_missed_reset && (heard & voters) == 0)

active proctype master() {
  atomic {
    if
    :: voters = FOUNDERS
    :: voters = BIT(2) | BIT(3) | BIT(4)
    :: voters = BIT(3); has_missed_reset = true
    fi;
    SOME(testified);
    SOME(heard);
    if :: is_reached = true :: true fi;
    if
    :: (!IS_MAJORITY(testified, NAMED) || !RULE(1)) && (is_reached || !RULE(2)) &&
       (!is_reached || ((!SILENT || !RULE(3)) && (!IS_ORPHANED || !RULE(5)))) ->
         assert(is_reached && !has_missed_reset && !IS_MAJORITY(heard, voters))
    :: else
    fi
  }
}
