/* The read lease in shared memory: src/pool/read_lease.h against an owner that recycles one slot.
 *
 * Each step is one atomic access, and any process may stop for good between two of them. A value is
 * a number, and its key is that number's last bit. Both readers want key 1: one by a local hit, and
 * the other by asking the owner.
 *
 *   BREAK=1  a reader looks at the entry again after its claim
 *   BREAK=2  that look compares the version, not merely whether the entry is published
 *   BREAK=3  the claim is visible before the second look, as sequential consistency makes it
 *   BREAK=4  the owner unpublishes before it looks at the claims
 *   BREAK=5  the owner waits for every claim, however long that takes
 *   BREAK=6  an entry's fields change only while it is unpublished
 *   BREAK=7  the owner claims in the reader's name before it replies
 *   BREAK=8  a reader checks the serving lease's deadline
 *   BREAK=9  a reader checks the entry's epoch
 *   BREAK=10 a reader's claims end with its process, and not with its socket
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define VALUES 4
#define WANTED 1
#define HITTER 0
#define ASKER 1
#define GARBAGE 255

/* Shared memory. */
byte version; /* odd while the entry is published */
bit entry_key;
byte entry_epoch;
byte bytes = GARBAGE;
byte claims[2];
byte epoch = 1;
bool in_time = true; /* the serving lease's deadline has not passed */

/* What the owner knows of its readers. */
bool asked;
bool answered;
bool gone[2];

/* What the rest of the fleet has been told: no value up to this one is current. */
byte ended;

#define PUBLISHED (version % 2 == 1)
#define HELD(r) (claims[r] > 0 && !gone[r])
#define FREE (!HELD(HITTER) && !HELD(ASKER))

inline use(ended_at_start) {
  seen = bytes;
  assert(seen != GARBAGE && seen % 2 == WANTED && seen > ended_at_start);
  assert(bytes == seen) /* at any later time */
}

inline hit() {
  ended_before = ended;
  my_version = version;
  if
  :: my_version % 2 == 1 && entry_key == WANTED ->
    my_epoch = entry_epoch;
    claims[HITTER] = RULE(3);
    good = (my_epoch == epoch || !RULE(9));
    good = good && (in_time || !RULE(8));
    /* Index::serving_epoch reads the epoch on both sides of the deadline. */
    good = good && (my_epoch == epoch || !RULE(9));
    good = good && (version == my_version || !RULE(1) || (!RULE(2) && PUBLISHED));
    claims[HITTER] = 1;
    if
    :: good -> use(ended_before)
    :: else
    fi;
    claims[HITTER] = 0
  :: else
  fi
}

active proctype Hitter() {
  byte ended_before, my_version, my_epoch, seen;
  bool good;
end:
  do
  :: { hit() } unless { gone[HITTER] && RULE(10) -> break }
  od
}

active proctype Asker() {
  byte ended_before, seen;
  ended_before = ended;
  asked = true;
end:
  answered;
  claims[ASKER] = 1;
  use(ended_before);
  claims[ASKER] = 0
}

/* With rule 10 this is the reader's death, and without it only its socket's. */
active proctype Kernel() {
  gone[HITTER] = true
}

active proctype Owner() {
  byte value;
  for (value : 1 .. VALUES) {
    bytes = value;
    if
    :: RULE(6) -> entry_key = value % 2; entry_epoch = epoch; version++
    :: else -> version++; entry_key = value % 2; entry_epoch = epoch
    fi;

    if
    :: asked && !answered && value % 2 == WANTED -> claims[ASKER] = RULE(7); answered = true
    :: true
    fi;

    if
    :: true /* a revocation, which the owner confirms once it has unpublished */
    :: in_time = false; /* or the owner is cut off, and the value ends without it */
      ended = value;
      epoch++;
      in_time = true
    fi;

    if
    :: RULE(4) -> version++; ended = value; FREE || !RULE(5)
    :: else -> FREE; version++; ended = value
    fi;
    bytes = GARBAGE
  }
}
