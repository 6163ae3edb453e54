/* One value on one owner's disk, through power cuts, lost and torn writes, an old copy of the disk,
 * and masters that come back on a backup. reclaim.pml has the claims themselves.
 *
 * The record decides, so only a backup can still name a value that has ended. An owner that has
 * heard of that end must then never give the value back, whatever its disk has forgotten.
 *
 *   BREAK=1   a hash ties the row to its bytes, where a CRC would take another value's
 *   BREAK=2   the row of a value that has ended is cleared
 *   BREAK=3   and that is durable before the next label is
 *   BREAK=4   the label keeps what the owner has seen
 *   BREAK=5   it ceases to say "closed" before any row is used
 *   BREAK=6   a disk that was not closed is in doubt once the masters have restarted
 *   BREAK=7   so is one that was closed by an earlier run than the last
 *   BREAK=8   a disk in doubt is not closed
 *   BREAK=9   nor does its label take the masters' new runs
 *   BREAK=10  the doubt ends only when the owner has heard from the shard
 *   BREAK=11  the operator's order ends with the incarnation
 *   BREAK=12  `--fresh` drops the label only with the rows
 *   BREAK=13  an owner that shuts down goes only when the value is durable
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define STARTS 2
#define MASTER_RUNS 3

mtype = { RIGHT, FORMER, TORN }; /* FORMER: another value's bytes, with the same CRC. */

typedef Disk {
  bool row;
  mtype bytes = FORMER;
  bool seen; /* The rest is the label. */
  bool closed;
  byte writer;
  byte master_run
}

typedef Masters {
  bool names_value = true;
  byte incarnation;
  bool ordered
}

Disk disk, copy;
Masters masters, backup;
byte master_run = 1;
bool has_copy, has_backup, is_restored;

/* The owner's memory, and what its disk has yet to make durable. */
mtype = { DOWN, OPENING, IN_DOUBT, TRUSTED };
mtype stage = TRUSTED;
bool holds = true, in_memory = true, seen, was_closed, writing, clearing;
byte self;

/* History, for the assertions. */
bool told;     /* The owner has heard of the value's end, with its disk open. */
bool excused;  /* Nothing that is left can know of it: see guarantees.md. */
byte starts;

inline assign_disk(to, from) {
  to.row = from.row;
  to.bytes = from.bytes;
  to.seen = from.seen;
  to.closed = from.closed;
  to.writer = from.writer;
  to.master_run = from.master_run
}

inline assign_masters(to, from) {
  to.names_value = from.names_value;
  to.incarnation = from.incarnation;
  to.ordered = from.ordered
}

inline sync(closes) {
  disk.bytes = (writing -> RIGHT : disk.bytes);
  disk.row = (disk.row || writing) && !(clearing && RULE(3));
  writing = false;
  clearing = false;
  disk.seen = seen && RULE(4);
  disk.closed = closes && (stage == TRUSTED || !RULE(8));
  disk.writer = self;
  disk.master_run = (stage == TRUSTED || !RULE(9) -> master_run : disk.master_run)
}

inline go_down() {
  stage = DOWN;
  holds = false;
  in_memory = false;
  seen = false;
  was_closed = false;
  writing = false;
  clearing = false
}

inline hear_shard() {
  seen = seen || !masters.names_value;
  told = told || !masters.names_value
}

/* The roll call, and the owner's own suspicion, keep it from masters that lack what it has seen. */
#define SERVED ((stage == IN_DOUBT || stage == TRUSTED) && self == masters.incarnation && \
                !(seen && masters.names_value))
#define VOUCHED_FOR (was_closed || disk.master_run == master_run || masters.ordered || !RULE(6))

active proctype owner() {
end:
  do
  :: d_step { stage == DOWN && starts < STARTS ->
       starts++;
       was_closed = disk.closed && (disk.writer == masters.incarnation || !RULE(7));
       seen = disk.seen;
       masters.incarnation++;
       masters.ordered = masters.ordered && !RULE(11);
       self = masters.incarnation;
       stage = (RULE(5) -> OPENING : IN_DOUBT) }
  :: d_step { stage != DOWN -> sync(false); stage = (stage == OPENING -> IN_DOUBT : stage) }
  :: d_step { SERVED && stage == IN_DOUBT && VOUCHED_FOR ->
       stage = TRUSTED;
       if
       :: RULE(10) -> hear_shard()
       :: else
       fi }
  :: d_step { SERVED -> hear_shard() }
  :: d_step { SERVED && stage == TRUSTED && disk.row && !holds && !clearing -> /* It claims. */
       holds = masters.names_value;
       clearing = !holds;
       assert(!holds || !told || excused) }
  :: d_step { SERVED && holds && !masters.names_value -> /* A revocation tells of no commit. */
       holds = false;
       told = true;
       clearing = RULE(2) }
  :: d_step { holds && in_memory && !disk.row -> writing = true }
  :: d_step { holds && !in_memory -> /* It loads the value, or disowns it. */
       in_memory = disk.bytes == RIGHT || disk.bytes == FORMER && !RULE(1);
       holds = in_memory;
       clearing = !holds;
       assert(!holds || disk.bytes == RIGHT) }
  :: d_step { SERVED && (!holds || disk.row || writing || !RULE(13)) -> /* It shuts down. */
       sync(true);
       assert(!holds || disk.row);
       go_down() }
  od
}

active proctype surroundings() {
end:
  do
  :: d_step { stage != DOWN -> go_down() }
  /* Any part of what no sync has covered may reach the disk. */
  :: d_step { writing -> disk.row = true }
  :: d_step { writing -> disk.bytes = RIGHT }
  :: d_step { clearing -> disk.row = false }
  /* At any time a bit may flip, or the drive may have lost the bytes that it acknowledged. */
  :: disk.bytes = TORN
  :: disk.bytes = FORMER
  :: d_step { !has_copy -> has_copy = true; assign_disk(copy, disk) }
  :: d_step { stage == DOWN && has_copy ->
       assign_disk(disk, copy);
       excused = excused || has_backup && copy.closed && copy.writer >= backup.incarnation }
  :: d_step { stage == DOWN -> disk.seen = false; disk.row = disk.row && !RULE(12) } /* --fresh */
  :: d_step { has_backup && !is_restored -> masters.names_value = false }
  :: d_step { !has_backup -> has_backup = true; assign_masters(backup, masters) }
  :: d_step { master_run < MASTER_RUNS -> master_run++ }
  :: d_step { master_run < MASTER_RUNS && has_backup ->
       master_run++;
       is_restored = true;
       assign_masters(masters, backup) }
  :: d_step { !is_restored -> masters.ordered = true }
  od
}
