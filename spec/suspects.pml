/* Masters 0, 1 and 2 vote in a shard that an owner has written since their backups were taken.
 * Masters 1, 2 and 3 vote in one that has been idle. All four are restored, and start and stop
 * whenever they like. The owner is linked to those that run. Once it has heard every backup at once,
 * the operator may put right disks back, in place of those that lack the write.
 *
 * The idle shard may pass its roll call all the same, on other owners' word or through master 3, which
 * lacks nothing. Histories never merge, so what it then commits is lost with the backups.
 *
 * The owner saves nothing in the idle shard before a right disk is back, so all of them can go back
 * at once. Afterwards it saves only through a leader whose disk is going to stay.
 *
 *   BREAK=1  an owner follows no master that lacks what it has seen, until some voter has that
 *   BREAK=2  it follows none at all while the voters of a group are suspect
 *   BREAK=3  for that, most of them are enough
 *   BREAK=4  each of those then stays suspect until it lacks nothing itself
 *   BREAK=5  and one of them is enough to go on following none
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

#define WRITTEN 7
#define IDLE 14

byte running, right;
byte with_floor; /* in the idle shard */
byte suspects, backups;
bool suspects_all, may_swap;
byte m;

#define LACKING (WRITTEN & ~right)
#define IS_EXPLAINED (running & right)

inline judge() {
  suspects = (IS_EXPLAINED -> (RULE(4) -> suspects & backups : 0) : suspects);
  suspects_all = !IS_EXPLAINED &&
                 (COUNT(suspects) >= (RULE(3) -> 2 : 3) || ((suspects & backups) && RULE(5)));
  backups = (suspects_all -> backups | suspects : backups);
  may_swap = may_swap || running == (WRITTEN | IDLE)
}

active proctype fleet() {
end:
  do
  :: atomic {
       select(m : 0 .. 3);
       if
       :: !HAS(running, m) ->
            running = running | BIT(m);
            suspects = suspects | (LACKING & BIT(m));
            backups = backups & LACKING
       :: HAS(running, m) ->
            running = running & ~BIT(m);
            suspects = suspects & running;
            with_floor = with_floor & running
       :: !HAS(running, m) && HAS(LACKING, m) && may_swap -> right = right | BIT(m)
       :: (running & IDLE) == IDLE -> with_floor = IDLE
       :: HAS(with_floor, m) && COUNT(with_floor) >= 2 && (!HAS(suspects, m) || !RULE(1)) &&
          (!suspects_all || !RULE(2)) ->
            assert(right && !HAS(LACKING, m))
       fi;
       judge();
       m = 0
     }
  od
}
