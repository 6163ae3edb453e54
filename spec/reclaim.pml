/* One key on two owners with disks, through restarts, power loss and disks that lie.
 *
 * A disk has one row, which names a value, and the pages that the row points to. The two are
 * written apart, and neither is safe from a power loss until a sync. At a restart the disk may be
 * an old one, or another owner's. Its pages may rot at any time. Place p of the record starts with
 * owner p. A Reclaim can be applied at any later time.
 *
 *   BREAK=1   a Reclaim never makes a record
 *   BREAK=2   it joins only the very value that it names
 *   BREAK=3   it takes only the place of an awaited incarnation of its own
 *   BREAK=4   an heir checks a copy's bytes before it reclaims it
 *   BREAK=5   and again whenever it loads them
 *   BREAK=6   it serves nothing from its disk until its Reclaim is committed
 *   BREAK=7   a value is not lost while one of its holders is awaited
 *   BREAK=8   only the heir's own word ends its recovery
 *   BREAK=9   a recovery does end
 *   BREAK=10  a fenced owner whose place is taken is still told when the value ends
 *   BREAK=11  a copy that fails to load is disowned
 *   BREAK=12  a copy leaves memory only once it is written
 *   BREAK=13  a planned stop writes out what is only in memory
 *   BREAK=14  and syncs
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define NONE 0
#define GARBAGE 9
#define VACANCY 255
#define VALUES 2
#define RESTARTS 2

/* An incarnation is 4 * owner + life. */
#define SELF(o) (4 * (o) + life[o])
#define OWNER(i) ((i) / 4)
#define RUNS(i) ((i) != VACANCY && SELF(OWNER(i)) == (i))
#define AWAITED(i) ((i) != VACANCY && !RUNS(i) && (i) % 4 >= awaited_from[OWNER(i)])
#define GONE(i) (!RUNS(i) && (!AWAITED(i) || !RULE(7)))

/* What the masters have committed. */
byte life[2], awaited_from[2];
byte value = NONE, holder[2];
#define NAMES(i) (value != NONE && (holder[0] == (i) || holder[1] == (i)))

/* An owner's memory. `on_disk` is the value that it believes to be there, and counts as its copy. */
byte in_memory[2], on_disk[2], reclaiming[2];
bool recovering[2], checked[2];
/* Its disk as it reads now, and as the last sync left it. */
byte row[2], pages[2], synced_row[2], synced_pages[2];

/* A fenced incarnation whose lease has not run out, and the value that its workers can read. */
byte zombie = VACANCY, zombie_serves;
bool zombie_has_grant;

/* History, for the assertions. */
byte last_put, restarts;
bool has_ended;  /* The last put's value. */
bool harmed;     /* Since the last put, some stop was unplanned or some disk was tampered with. */
bool rotten[2];  /* Since its owner last checked or wrote it. */

#define GOOD(o) (in_memory[o] == value || (on_disk[o] == value && pages[o] == value))

/* Commit, revoke, then tell, in one step. grants.pml has the rest of that. */
inline end_value() {
  if
  :: NAMES(zombie) || zombie_has_grant -> zombie_serves = NONE
  :: else
  fi;
  zombie_has_grant = false;
  has_ended = true;
  value = NONE;
  holder[0] = 0;
  holder[1] = 0;
  in_memory[0] = NONE;
  in_memory[1] = NONE;
  on_disk[0] = NONE;
  on_disk[1] = NONE
}

inline write_out(o) {
  row[o] = in_memory[o];
  pages[o] = in_memory[o];
  on_disk[o] = in_memory[o];
  rotten[o] = false
}

inline sync(o) {
  synced_row[o] = row[o];
  synced_pages[o] = pages[o]
}

inline take_place(p, o) {
  zombie_has_grant = zombie_has_grant || (zombie != VACANCY && holder[p] == zombie && RULE(10));
  holder[p] = SELF(o);
  on_disk[o] = reclaiming[o];
  assert(!has_ended && holder[0] != holder[1])
}

#define MAY_TAKE(p, o) \
  (AWAITED(holder[p]) && OWNER(holder[p]) == (o) || !RULE(3) && !RUNS(holder[p]))

/* The host may lose power while it is down, so each of the two writes is kept or not. */
inline restart(o) {
  if
  :: row[o] = synced_row[o]
  :: skip
  fi;
  if
  :: pages[o] = synced_pages[o]
  :: skip
  fi;
  sync(o);
  restarts++;
  life[o]++;
  in_memory[o] = NONE;
  on_disk[o] = NONE;
  reclaiming[o] = NONE;
  recovering[o] = true;
  checked[o] = false
}

active [2] proctype owner() {
  byte me = _pid;
end:
  do
  :: d_step { in_memory[me] != NONE && on_disk[me] != in_memory[me] && !recovering[me] ->
       write_out(me) }
  :: d_step { recovering[me] && !checked[me] ->
       checked[me] = true;
       rotten[me] = false;
       reclaiming[me] = (pages[me] == row[me] || !RULE(4) -> row[me] : NONE) }
  :: d_step { reclaiming[me] != NONE -> /* The shard applies it. */
       if
       :: value == NONE && !RULE(1) ->
            value = reclaiming[me];
            holder[1 - me] = VACANCY;
            take_place(me, me)
       :: value != NONE && (value == reclaiming[me] || !RULE(2)) ->
            if
            :: MAY_TAKE(1 - me, me) -> take_place(1 - me, me)
            :: MAY_TAKE(me, me) -> take_place(me, me)
            :: else
            fi
       :: else
       fi;
       reclaiming[me] = NONE }
  :: d_step { recovering[me] && checked[me] && reclaiming[me] == NONE -> recovering[me] = false }
  :: d_step { awaited_from[me] < life[me] && (!recovering[me] || !RULE(8)) && RULE(9) ->
       awaited_from[me] = life[me] }
  :: d_step { in_memory[me] == NONE && on_disk[me] != NONE && pages[me] != on_disk[me] -> /* load */
       assert(RULE(5)); /* Unchecked, these bytes would go to a worker. */
       on_disk[me] = NONE;
       if
       :: holder[0] == SELF(me) && RULE(11) -> holder[0] = VACANCY
       :: holder[1] == SELF(me) && RULE(11) -> holder[1] = VACANCY
       :: else
       fi }
  od
}

active proctype shard() {
end:
  do
  :: d_step { value != NONE && GONE(holder[0]) && GONE(holder[1]) -> /* lost */
       assert(harmed);
       end_value() }
  od
}

/* What may happen, but need not. */
active proctype surroundings() {
  bit o;
  do
  :: d_step { last_put < VALUES ->
       end_value();
       last_put++;
       value = last_put;
       holder[0] = SELF(0);
       holder[1] = SELF(1);
       in_memory[0] = value;
       in_memory[1] = value;
       has_ended = false;
       harmed = false }
  :: d_step { value != NONE -> end_value() } /* deleted or evicted */
  :: o = 1 - o
  :: d_step { sync(o) }
  :: d_step { in_memory[o] != NONE && (on_disk[o] == in_memory[o] || !RULE(12)) ->
       in_memory[o] = NONE }
  :: d_step { pages[o] != NONE && pages[o] != GARBAGE ->
       pages[o] = GARBAGE;
       rotten[o] = true;
       harmed = true }
  :: atomic { restarts < RESTARTS -> /* a planned stop */
       if
       :: in_memory[o] != NONE && on_disk[o] != in_memory[o] && RULE(13) -> write_out(o)
       :: else
       fi;
       if
       :: RULE(14) -> sync(o)
       :: else
       fi;
       restart(o) }
  :: atomic { restarts < RESTARTS && zombie == VACANCY -> /* a crash, which its workers outlive */
       harmed = true;
       zombie = SELF(o);
       zombie_serves = in_memory[o];
       if
       :: skip
       :: row[o] = 1; pages[o] = 1                   /* an old disk */
       :: row[o] = row[1 - o]; pages[o] = pages[1 - o] /* another owner's */
       fi;
       restart(o) }
  :: d_step { zombie != VACANCY ->
       zombie = VACANCY;
       zombie_serves = NONE;
       zombie_has_grant = false }
  :: break
  od
}

/* What a get on that host would give, if anything. */
#define SERVES(o) \
  (in_memory[o] != NONE -> in_memory[o] : \
   (on_disk[o] != NONE -> on_disk[o] : (RULE(6) -> NONE : reclaiming[o])))
#define FRESH(served) ((served) == NONE || (served) == value)
#define KEPT(o) (!NAMES(SELF(o)) || GOOD(o) || rotten[o])
#define SAFE (FRESH(SERVES(0)) && FRESH(SERVES(1)) && FRESH(zombie_serves) && KEPT(0) && KEPT(1))

/* At rest a record names no owner that lacks the value, and waits for nobody. */
#define AT_REST(p) (value == NONE || (RUNS(holder[p]) -> GOOD(OWNER(holder[p])) : !AWAITED(holder[p])))

active proctype promises() {
  if
  :: atomic { !SAFE -> assert(false) }
  :: timeout -> assert(AT_REST(0) && AT_REST(1))
  fi
}
