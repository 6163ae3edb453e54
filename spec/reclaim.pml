/* One key on two owners whose pools outlive them, through crashes, removals and backups.
 *
 * A pool has a row for each of the key's values, which may outlast the value: an owner that is down
 * or cut off misses the revocation. Place p of the record is that of owner p, or of some other
 * owner. A claim can be applied at any later time. Time is left out, so a repair may start at once.
 *
 *   BREAK=1   a claim never makes a record
 *   BREAK=2   it counts only for the very value that the record names
 *   BREAK=3   and only for the place of an awaited predecessor
 *   BREAK=4   an heir checks a copy before it claims it
 *   BREAK=5   it serves a copy only under a new grant
 *   BREAK=6   a value is not lost while one of its holders is awaited
 *   BREAK=7   not even to a Disown
 *   BREAK=8   nor does a pinned one give way to `if_absent`
 *   BREAK=9   the wait lasts until the heir's last claim is answered
 *   BREAK=10  and then it does end
 *   BREAK=11  every run of a crash loop is awaited
 *   BREAK=12  the successor of an owner that was removed is no heir
 *   BREAK=13  a fenced owner whose place is taken is still told when the value ends
 *   BREAK=14  an heir is a witness of all that its predecessors have seen
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define NONE 0
#define VALUES 2
#define RESTARTS 2
#define OTHER 254
#define VACANCY 255

/* An incarnation is 4 * owner + life. */
#define SELF(o) (4 * (o) + life[o])
#define OWNER(i) ((i) / 4)
#define MEMBER(i) ((i) == OTHER || (i) < OTHER && SELF(OWNER(i)) == (i) && !removed[OWNER(i)])
#define AWAITED(i) \
  ((i) < OTHER && !removed[OWNER(i)] && (i) % 4 >= awaited_from[OWNER(i)] && (i) < SELF(OWNER(i)))
#define GONE(i) (!MEMBER(i) && !AWAITED(i))

/* What the masters have committed. */
byte life[2], awaited_from[2];
bool removed[2];
byte value = NONE, holder[2];
bool pinned;
#define NAMES(i) (value != NONE && (holder[0] == (i) || holder[1] == (i)))

/* Each pool's rows, and whether it has seen a value end since the masters' backup was made. */
mtype = { EMPTY, FOUND, CLAIMED, OWN };
mtype row[2 * VALUES] = EMPTY;
bool damaged[2 * VALUES];
#define AT(o, v) (VALUES * (o) + (v) - 1)
bool witness[2];
bool runs[2] = true;
byte granted[2];

/* A fenced incarnation whose lease has not run out, and the value that its workers can read. */
byte zombie = VACANCY, zombie_serves;
bool zombie_has_grant;

/* History, for the assertions. */
byte last_put, restarts;
bool has_ended;     /* The last put's value. */
bool has_backup;    /* Of the masters, from while that value lived. */
bool told[2];       /* The pool has heard of its end. */
bool banned[2];     /* Its owner was removed since it last took a copy. */
bool rotted[2];     /* After the check, if there was one. */
bool is_safe[2];    /* The pool was given the last put, and nothing has excused it from keeping it. */

#define BUSY(o) (row[AT(o, 1)] == FOUND || row[AT(o, 2)] == FOUND)
#define CLAIMING(o) (row[AT(o, 1)] == CLAIMED || row[AT(o, 2)] == CLAIMED)
#define UP(o) (runs[o] && !removed[o])

/* An owner that misses the revocation has lost its epoch, and with it its grants. */
inline revoke(o) {
  if
  :: UP(o) && NAMES(SELF(o)) ->
       row[AT(o, value)] = EMPTY;
       damaged[AT(o, value)] = false;
       witness[o] = has_backup;
       told[o] = has_backup
  :: skip
  fi;
  granted[o] = NONE;
  is_safe[o] = false;
  rotted[o] = false
}

/* Commit, revoke, then tell, in one step. grants.pml has the rest of that. */
inline end_value() {
  if
  :: NAMES(zombie) || zombie_has_grant -> zombie_serves = NONE
  :: else
  fi;
  zombie_has_grant = false;
  revoke(0);
  revoke(1);
  has_ended = true;
  value = NONE;
  pinned = false;
  holder[0] = 0;
  holder[1] = 0
}

inline lose() {
  assert(!is_safe[0] && !is_safe[1]);
  end_value()
}

inline place(o) {
  if
  :: UP(o) ->
       holder[o] = SELF(o);
       row[AT(o, value)] = OWN;
       granted[o] = value;
       banned[o] = false;
       is_safe[o] = true
  :: else -> holder[o] = OTHER
  fi
}

inline replace(p, by) {
  zombie_has_grant = zombie_has_grant || (zombie != VACANCY && holder[p] == zombie && RULE(13));
  holder[p] = by
}

inline inherit(p, o, v) {
  assert(!banned[o] && (holder[1 - p] >= OTHER || OWNER(holder[1 - p]) != o || GONE(holder[1 - p])));
  replace(p, SELF(o));
  row[AT(o, v)] = OWN;
  granted[o] = v
}

#define MAY_TAKE(p, o) \
  (AWAITED(holder[p]) && OWNER(holder[p]) == (o) || !RULE(3) && !MEMBER(holder[p]))

inline find_row(o, v, keeps) {
  row[AT(o, v)] = (keeps && row[AT(o, v)] != EMPTY -> FOUND : EMPTY);
  damaged[AT(o, v)] = damaged[AT(o, v)] && keeps
}

/* The successor registers, with the pool or with a new one. */
inline register(o, has_pool) {
  is_heir = has_pool && (!removed[o] || !RULE(12));
  life[o]++;
  awaited_from[o] = (!is_heir -> life[o] : (RULE(11) -> awaited_from[o] : life[o] - 1));
  removed[o] = false;
  runs[o] = true;
  find_row(o, 1, is_heir);
  find_row(o, 2, is_heir);
  witness[o] = witness[o] && has_pool && RULE(14);
  told[o] = told[o] && has_pool;
  is_safe[o] = is_safe[o] && has_pool;
  rotted[o] = false;
  is_heir = false
}

/* One process for each row. */
active [2 * VALUES] proctype copy() {
  byte me = _pid / VALUES, v = _pid % VALUES + 1;
end:
  do
  :: d_step { UP(me) && row[_pid] == FOUND ->
       if
       :: damaged[_pid] && RULE(4) -> row[_pid] = EMPTY; damaged[_pid] = false
       :: else -> row[_pid] = CLAIMED; granted[me] = (RULE(5) -> granted[me] : v)
       fi }
  :: d_step { row[_pid] == CLAIMED && !removed[me] -> /* The shard applies it, even after a crash. */
       if
       :: value == NONE && !RULE(1) ->
            value = v;
            holder[1 - me] = VACANCY;
            inherit(me, me, v)
       :: value != NONE && (value == v || !RULE(2)) && MAY_TAKE(1 - me, me) -> inherit(1 - me, me, v)
       :: value != NONE && (value == v || !RULE(2)) && MAY_TAKE(me, me) -> inherit(me, me, v)
       :: else -> row[_pid] = EMPTY; damaged[_pid] = false
       fi }
  :: atomic { UP(me) && row[_pid] == OWN && damaged[_pid] && value == v && holder[me] == SELF(me) ->
       row[_pid] = EMPTY; /* It disowns the copy. */
       damaged[_pid] = false;
       granted[me] = NONE;
       if
       :: GONE(holder[1 - me]) || !RULE(7) && !MEMBER(holder[1 - me]) -> lose()
       :: else -> holder[me] = VACANCY
       fi }
  od
}

#define IS_DONE(o) \
  (UP(o) && awaited_from[o] < life[o] && !BUSY(o) && (!CLAIMING(o) || !RULE(9)) && RULE(10))
#define GIVEN_UP(i) (GONE(i) || !RULE(6) && !MEMBER(i))

active proctype masters() {
end:
  do
  :: d_step { IS_DONE(0) -> awaited_from[0] = life[0] }
  :: d_step { IS_DONE(1) -> awaited_from[1] = life[1] }
  :: atomic { value != NONE && GIVEN_UP(holder[0]) && GIVEN_UP(holder[1]) -> lose() }
  od
}

#define AWAY(i) (!MEMBER(i) || (i) != OTHER && !runs[OWNER(i)])

/* What may happen, but need not. */
active proctype surroundings() {
  bit o;
  bool is_heir;
  do
  :: o = 1 - o
  :: atomic { last_put < VALUES && !has_backup ->
       if
       :: value != NONE -> end_value()
       :: else
       fi;
       last_put++;
       value = last_put;
       pinned = value == VALUES;
       has_ended = false;
       place(0);
       place(1) }
  :: atomic { value != NONE -> end_value() } /* deleted or evicted */
  :: atomic { value != NONE && (AWAY(holder[0]) || AWAY(holder[1])) && (!pinned || !RULE(8)) ->
       if /* It gives way to `if_absent`. */
       :: pinned -> lose()
       :: else -> end_value()
       fi }
  :: d_step { value != NONE && AWAY(holder[o]) && !AWAY(holder[1 - o]) -> /* a repair */
       replace(o, OTHER);
       is_safe[o] = false }
  :: d_step { value != NONE && holder[o] == OTHER -> holder[o] = VACANCY }
  :: d_step { value != NONE && row[AT(o, value)] != EMPTY && !damaged[AT(o, value)] ->
       damaged[AT(o, value)] = true;
       rotted[o] = row[AT(o, value)] != FOUND;
       is_safe[o] = false }
  :: d_step { runs[o] && restarts < RESTARTS && zombie == VACANCY -> /* Its workers outlive it. */
       restarts++;
       runs[o] = false;
       zombie = SELF(o);
       zombie_serves = (NAMES(SELF(o)) -> granted[o] : NONE);
       granted[o] = NONE }
  :: d_step { zombie != VACANCY ->
       zombie = VACANCY;
       zombie_serves = NONE;
       zombie_has_grant = false }
  :: d_step { !runs[o] && !removed[o] -> removed[o] = true; banned[o] = true; is_safe[o] = false }
  :: d_step { !runs[o] -> register(o, true) }
  :: d_step { !runs[o] -> register(o, false) }
  :: value == VALUES && !has_backup -> has_backup = true
  /* The backups pass the roll call. Only those who have never heard of the end may let them. */
  :: d_step { has_backup && runs[0] && runs[1] && !witness[0] && !witness[1] ->
       assert(!told[0] && !told[1]) }
  :: runs[0] && runs[1] -> break
  od
}

#define FRESH(served) ((served) == NONE || (served) == value)
#define HAS(o) (row[AT(o, value)] == OWN && (!damaged[AT(o, value)] || rotted[o]))
#define KEPT(o) (!NAMES(SELF(o)) || HAS(o))
#define SAFE \
  (FRESH(granted[0]) && FRESH(granted[1]) && FRESH(zombie_serves) && KEPT(0) && KEPT(1) && \
   (value == NONE || !has_ended))

active proctype promises() {
  if
  :: atomic { !SAFE -> assert(false) }
  :: timeout -> assert(value == NONE || !AWAITED(holder[0]) && !AWAITED(holder[1]))
  fi
}
