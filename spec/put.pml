/* One put with R = 2, against retries, aborts, eviction, an overwrite, a fence and repair.
 *
 * Owner 0 writes. It asks owners 1 and 2 to store, and names one of them in its commit. What is
 * sent to the shard can be applied at any later time, and again and again; any answer can be lost.
 *
 *   BREAK=1   the commit waits for the R-th copy
 *   BREAK=2   a commit that names a fenced incarnation is refused as it is applied
 *   BREAK=3   the shard remembers decided writes, so that a retry applies once
 *   BREAK=4   a write below its writer's floor is never applied
 *   BREAK=5   an Abort goes through the log before the copy is freed
 *   BREAK=6   the audit leaves undecided copies alone
 *   BREAK=7   the answer to an Abort follows the record, not the put's outcome
 *   BREAK=8   a writer that is fenced cannot tell its worker "refused": the put may have applied
 *   BREAK=9   an Evict ends only the value that it names
 *   BREAK=10  an Adopt joins only the value that it names
 *   BREAK=11  an Adopt is a write of its own, which its Abort rules out
 *   BREAK=12  the audit frees the copies whose revocation was lost
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define NOBODY 255
#define WRITER 0
#define OWNERS 3

mtype = { Open, Applied, Rejected }; /* a write, as the shard remembers it */
mtype = { Absent, Ours, Pinned };    /* the key's value: none, this put, or a later pinned one */
mtype = { Free, Undecided, Repairing, Saved }; /* an owner's copy */

/* The shard's replicated state. */
mtype value = Absent;
bool holder[OWNERS];
bool fenced[OWNERS];
mtype put_state = Open, adopt_state = Open;
bool below_floor;

/* What has been sent to the shard. */
byte partner = NOBODY; /* the Put, and the second holder that it names */
byte adopter = NOBODY;
bool evict_sent;

mtype copy[OWNERS] = Free;
bool asked[OWNERS], stored[OWNERS];
mtype writer_heard = Open;

/* History, for the assertions. */
bool applied, overwritten;

#define HOLDS(o) (value == Ours && holder[o])
#define LIVE(o) (HOLDS(o) && !fenced[o])
#define LIVE_COPIES (LIVE(0) + LIVE(1) + LIVE(2))
#define PUT_FORGOTTEN (below_floor || fenced[WRITER])

inline end_value(successor) {
  value = successor;
  holder[0] = false;
  holder[1] = false;
  holder[2] = false
}

inline apply_put() {
  assert(!applied && writer_heard != Rejected);
  assert(!fenced[WRITER] && !fenced[partner]);
  applied = true;
  overwritten = false;
  value = Ours;
  holder[WRITER] = true;
  holder[partner] = true;
  put_state = Applied
}

active proctype writer() {
end:
  do
  :: d_step { !asked[WRITER] ->
       asked[WRITER] = true;
       copy[WRITER] = Undecided }
  :: d_step { asked[WRITER] && partner == NOBODY && (stored[1] || !RULE(1)) -> partner = 1 }
  :: d_step { asked[WRITER] && partner == NOBODY && stored[2] -> partner = 2 }
  :: d_step { writer_heard == Open && put_state != Open && !PUT_FORGOTTEN ->
       writer_heard = put_state }
  :: d_step { !RULE(8) && writer_heard == Open && fenced[WRITER] -> writer_heard = Rejected }
  :: d_step { writer_heard != Open && !below_floor ->
       below_floor = true;
       put_state = Open }
  od
}

/* Steps that would change nothing are left out, so that the system comes to rest. */
active proctype shard() {
end:
  do
  :: d_step { partner != NOBODY && (put_state == Open || !RULE(3)) && !fenced[WRITER] &&
              (!below_floor || !RULE(4)) ->
       if
       :: fenced[partner] && RULE(2) -> put_state = Rejected
       :: else -> apply_put()
       fi }
  :: d_step { adopter != NOBODY && adopt_state == Open ->
       if
       :: !fenced[adopter] && (value == Ours || !RULE(10)) ->
            value = Ours;
            holder[adopter] = true;
            adopt_state = Applied;
            assert(LIVE_COPIES == 2 || fenced[0] + fenced[1] + fenced[2] == 2)
       :: else -> adopt_state = Rejected
       fi }
  :: d_step { evict_sent && (value == Ours || (value == Pinned && !RULE(9))) -> end_value(Absent) }
  :: d_step { value == Ours && LIVE_COPIES == 0 -> end_value(Absent) } /* lost */
  od
}

active [OWNERS] proctype owner() {
  byte me = _pid - 2;
end:
  do
  :: d_step { asked[WRITER] && !asked[me] && copy[me] == Free -> /* a Store, however late */
       asked[me] = true;
       stored[me] = true;
       copy[me] = Undecided }
  :: d_step { (copy[me] == Undecided || copy[me] == Repairing) && HOLDS(me) -> copy[me] = Saved }
  :: d_step { copy[me] == Undecided && !HOLDS(me) && !fenced[me] &&
              (!applied || RULE(7)) -> /* Abort */
       if
       :: put_state == Open && !PUT_FORGOTTEN && RULE(5) -> put_state = Rejected
       :: else
       fi;
       copy[me] = Free }
  :: d_step { copy[me] == Undecided && !HOLDS(me) && !RULE(6) -> copy[me] = Free }
  :: d_step { copy[me] == Saved && !HOLDS(me) && RULE(12) -> copy[me] = Free }
  :: d_step { value == Ours && LIVE_COPIES == 1 && adopter == NOBODY && !fenced[me] &&
              copy[me] == Free -> /* Repair */
       adopter = me;
       copy[me] = Repairing }
  :: d_step { copy[me] == Repairing && !HOLDS(me) -> /* Abort */
       adopt_state = (adopt_state == Open && RULE(11) -> Rejected : adopt_state);
       copy[me] = Free }
  od
}

/* What may happen, but need not. Each takes its turn at any time, or never. */
active proctype surroundings() {
  do
  :: d_step { !evict_sent && value == Ours -> evict_sent = true }
  :: d_step { value != Pinned ->
       end_value(Pinned);
       overwritten = true }
  :: d_step { fenced[0] + fenced[1] + fenced[2] < 2 && !fenced[0] -> fenced[0] = true }
  :: d_step { fenced[0] + fenced[1] + fenced[2] < 2 && !fenced[1] -> fenced[1] = true }
  :: d_step { fenced[0] + fenced[1] + fenced[2] < 2 && !fenced[2] -> fenced[2] = true }
  :: break
  od
}

#define KEPT(o) (!LIVE(o) || copy[o] != Free)
#define NOT_LEAKED(o) (fenced[o] || copy[o] == Free || HOLDS(o))

#define SAFE \
  (KEPT(0) && KEPT(1) && KEPT(2) && (!overwritten || value == Pinned) && \
   (!applied || writer_heard != Rejected))

active proctype promises() {
  if
  :: atomic { !SAFE -> assert(false) }
  :: timeout -> assert(NOT_LEAKED(0) && NOT_LEAKED(1) && NOT_LEAKED(2))
  fi
}
