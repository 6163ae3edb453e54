/* An owner that starts with any of its drives, with a blank one or with a snapshot. disk.pml has the
 * rules of a single drive, and this has those that span several. Two scenes are checked.
 *
 * In `lists`, an heir that lacks no drive must have every value that an earlier run has synced. The
 * masters keep only the latest mark.
 *
 *   BREAK=1  a mark that no label covers gets an entry for an unknown drive
 *   BREAK=2  even if a named drive is lacking, since a snapshot may stand beside it
 *   BREAK=3  a label that covers such a mark brings its own list
 *   BREAK=4  a label keeps its lineage while it has such an entry
 *   BREAK=5  a drive takes a new tag if its own is that of a lacking one
 *
 * In `doubt`, a closed drive with the row of a value misses some runs. If the owner has heard of the
 * value's end meanwhile, that row must not be claimed from masters that have come back on a backup.
 *
 *   BREAK=6  a run that has begun in doubt vouches for no earlier one, though it closes its drive
 *   BREAK=7  a run that was not closed is remembered only under the same masters
 *   BREAK=8  a run that has heard of an end, and of no commit since, vouches for nothing
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define RUNS 5
#define DRIVES 3
#define TAGS 8
#define BIT(n) (1 << (n))
#define UP_TO(run) (BIT((run) + 1) - 2)

/* A run makes one mark, so a set of marks is a set of runs, with one bit for each. */
typedef Drive {
  byte values;   /* Those that were written here, by their runs. */
  byte tag;      /* The rest is the label. */
  byte writer;
  byte lineage;  /* The marks that it covers. */
  byte unknown;
  byte listed[TAGS]  /* By tag, the marks that such a drive must have reached. */
}

Drive drives[DRIVES];
byte now, next_tag;

/* An heir's working memory. It is cleared after each run. */
byte present, covered, unknown, lacking[TAGS], expected, d, e, t, best, found;
bool lacks_named;

#define IS_HERE(drive) ((present & BIT(drive)) != 0)

inline believe(label) {
  covered = covered | drives[label].lineage;
  if
  :: RULE(3) || label == best ->
       unknown = unknown | drives[label].unknown;
       for (t : 0 .. TAGS - 1) { lacking[t] = lacking[t] | drives[label].listed[t] }
  :: else
  fi
}

inline match() {
  best = DRIVES;
  for (d : 0 .. DRIVES - 1) {
    best = (IS_HERE(d) && (best == DRIVES || drives[d].writer > drives[best].writer) -> d : best)
  }
  believe(best);
  unknown = unknown | (now > 1 -> BIT(now - 1) : 0);
  for (e : 1 .. DRIVES - 1) {
    for (d : 0 .. DRIVES - 1) {
      if
      :: IS_HERE(d) && (drives[d].lineage & unknown & ~covered) != 0 -> believe(d)
      :: else
      fi
    }
  }
  unknown = unknown & ~covered;
  for (d : 0 .. DRIVES - 1) {
    if
    :: IS_HERE(d) ->
         found = found | drives[d].values;
         t = drives[d].tag;
         lacking[t] = lacking[t] & ~drives[d].lineage
    :: else
    fi
  }
  for (t : 0 .. TAGS - 1) { lacks_named = lacks_named || lacking[t] != 0 }
  unknown = (RULE(2) || !lacks_named -> unknown : 0)
}

inline label_all() {
  for (d : 0 .. DRIVES - 1) {
    if
    :: IS_HERE(d) ->
         t = drives[d].tag;
         if
         :: t == 0 || (expected & BIT(t)) != 0 || (lacking[t] != 0 && RULE(5)) ->
              next_tag++;
              drives[d].tag = next_tag
         :: else
         fi;
         expected = expected | BIT(drives[d].tag)
    :: else
    fi
  }
  for (d : 0 .. DRIVES - 1) {
    if
    :: IS_HERE(d) ->
         drives[d].writer = now;
         drives[d].lineage = (unknown != 0 && RULE(4) -> covered | BIT(now) : UP_TO(now));
         drives[d].unknown = (RULE(1) -> unknown : 0);
         for (t : 0 .. TAGS - 1) {
           drives[d].listed[t] = lacking[t] | ((expected & BIT(t)) != 0 -> BIT(now) : 0)
         }
    :: else
    fi
  }
}

inline forget_all() {
  present = 0; covered = 0; unknown = 0; expected = 0; found = 0; lacks_named = false;
  for (t : 0 .. TAGS - 1) { lacking[t] = 0 }
  d = 0; e = 0; t = 0; best = 0
}

proctype lists() {
  byte target;
  do
  :: atomic { now <= RUNS ->
       select (present : 1 .. 7);
       if
       :: IS_HERE(0) -> target = 0
       :: IS_HERE(1) -> target = 1
       :: IS_HERE(2) -> target = 2
       fi;
       d_step {
         match();
         assert(lacks_named || unknown != 0 || found == UP_TO(now - 1));
         label_all();
         drives[target].values = drives[target].values | BIT(now);
         forget_all();
         target = 0;
         now++
       } }
  :: d_step { now > 1 && drives[2].writer == 0 -> /* The third drive is a snapshot of the first. */
       drives[2].values = drives[0].values;
       drives[2].tag = drives[0].tag;
       drives[2].writer = drives[0].writer;
       drives[2].lineage = drives[0].lineage;
       drives[2].unknown = drives[0].unknown;
       for (t : 0 .. TAGS - 1) { drives[2].listed[t] = drives[0].listed[t] }
       t = 0 }
  :: now > RUNS -> break
  od
}

/* The drive with the row was closed by run 0. This is the label of the one that stays. */
typedef Label {
  byte writer;
  bool closed = true;
  bool seen;
  byte master_run = 1;
  byte remembers_after
}

Label label;
bool names_value = true;
byte master_run = 1;

/* The owner's memory. */
bool is_up, seen, has_unwitnessed_end;
byte self, remembers_after;
Label as_found;
bool told; /* History: some run has heard of the value's end. */

/* The roll call, and the owner's own suspicion, keep it from masters that lack what it has seen. */
#define SERVED (is_up && !(seen && names_value))

inline sync(closes) {
  label.writer = self;
  label.closed = closes;
  label.seen = seen;
  label.master_run = master_run;
  label.remembers_after =
    (has_unwitnessed_end && RULE(8) -> self : (RULE(6) -> remembers_after : 0))
}

inline go_down() {
  is_up = false;
  seen = false;
  has_unwitnessed_end = false
}

proctype doubt() {
end:
  do
  :: d_step { !is_up && self < RUNS ->
       is_up = true;
       remembers_after = self;
       self++;
       seen = label.seen;
       as_found.writer = label.writer;
       as_found.closed = label.closed;
       as_found.master_run = label.master_run;
       as_found.remembers_after = label.remembers_after }
  :: d_step { SERVED -> /* It gets every lease, and reviews its doubt. */
       seen = seen || !names_value;
       told = told || !names_value;
       if
       :: as_found.writer >= remembers_after &&
          (as_found.closed || as_found.master_run == master_run || !RULE(7)) ->
            remembers_after = as_found.remembers_after
       :: else
       fi }
  :: d_step { SERVED && !names_value && !seen -> told = true; has_unwitnessed_end = true }
  :: d_step { SERVED && remembers_after == 0 && self > 1 && !has_unwitnessed_end ->
       assert(!names_value || !told) } /* The drive is back, and its row is claimed. */
  :: d_step { is_up -> sync(false) }
  :: d_step { is_up -> sync(true); go_down() }
  :: d_step { is_up -> go_down() }
  :: names_value = false
  :: d_step { master_run < 3 -> master_run++ }
  :: d_step { master_run < 3 -> master_run++; names_value = true } /* On a backup. */
  od
}

init {
  if
  :: now = 1; run lists()
  :: run doubt()
  fi
}
