/* The roll call. Masters 0, 1 and 2 are a group's voters. Master 3 gains a vote, master 0 loses its
 * own, and writes are committed, each on any majority. At some point all lose power. Then one master
 * hears some of the others and some owners, and the operator may give it an order to recover.
 *
 * It takes no floor that lacks a committed entry, if any one of these holds:
 *
 *   NoBackup    no disk is old, however many are lost
 *   OneBadDisk  only one disk is old or lost, beside the host of a master that has been removed
 *   Witnesses   half of the owners that it lists are live and remember the entry, or most of them do
 *
 * Nor does it take one in another group, which has been idle, while witnesses stop this one. With one
 * bad disk it needs no order, if it hears every master and most owners, or half of them with most
 * of the live ones.
 *
 * A second part has three voters and enough witnesses. The voters restart, are restored, and take or
 * replace floors in any order. One that the owners cannot find goes by the others' floors.
 *
 * The history is one line, so a log is only its length. rejoin.pml covers what follows from a floor.
 * In a group that has grown from one voter, one bad disk is too many: see witness.pml.
 *
 * Disks
 *   BREAK=1   every voter has answered, and not merely a majority
 *   BREAK=2   an empty disk at a voter's address answers for it
 *   BREAK=3   but most voters are intact
 * Owners
 *   BREAK=4   more have checked in than are missing, and half are not enough
 *   BREAK=5   only those count that the master lists
 *   BREAK=6   they count by name, and so also after a restart
 *   BREAK=7   unless they include most of the live ones
 *   BREAK=8   one that was silent already is missing too
 * Entries
 *   BREAK=9   no linked owner has seen an entry beyond the best log heard
 *   BREAK=10  in any group of this master
 * Orders
 *   BREAK=11  one is taken only if every master on the list is linked or named
 *   BREAK=12  and no owner hears a master that is not linked
 *   BREAK=13  it counts only in a census that includes every linked master
 *   BREAK=14  it excuses no owner that objects
 * Others' floors
 *   BREAK=15  a replica skips the owners once other voters have floors
 *   BREAK=16  if those are most of the voters
 *   BREAK=17  and the best log reaches their floors
 *   BREAK=18  no floor is replaced while an owner objects
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define N 4
#define OWNERS 4
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define EACH(i) for (i : 0 .. N - 1)
#define MAYBE(set, from, m) if :: HAS(from, m) -> set = set | BIT(m) :: true fi
#define SOME(set, from) \
  set = 0; MAYBE(set, from, 0); MAYBE(set, from, 1); MAYBE(set, from, 2); MAYBE(set, from, 3)
#define EITHER(flag) if :: flag = true :: flag = false fi

/* The entries. The odd ones are writes, which also put the commit of the change before on disk. */
#define PROMOTION 2
#define DEMOTION 4
#define LAST 5
#define VOTERS(log) ((log > DEMOTION -> 14 : (log > PROMOTION -> 15 : 7)))
#define NEXT_VOTERS(log) VOTERS(log + 1)
#define EVERYONE 15

mtype = { NoBackup, OneBadDisk, Witnesses, Unlisted, Silent, Live };

mtype given;
byte log[N];
byte committed, best;
byte lost;            /* for good */
byte blank;           /* those of them for which an empty disk has answered */
byte linked, heard;   /* on their own disks */
byte named;           /* by an order */
hidden byte i;
byte m;

/* What comes of the disks. */
bool has_disks, lacks_entry, must_heal;

/* What comes of the owners. */
byte listed, listed_linked, remembering, live, live_linked, witnesses;
byte present, missing, silent;
bool objects;

#define IS_COMPLETE(answered) \
  ((((VOTERS(best) | NEXT_VOTERS(best)) & ~(answered)) == 0 || !RULE(1)) && \
   ((IS_MAJORITY(heard, VOTERS(best)) && IS_MAJORITY(heard, NEXT_VOTERS(best))) || !RULE(3)))

inline commit() {
  SOME(heard, EVERYONE);
  if
  :: IS_MAJORITY(heard, VOTERS(committed + 1)) ->
       d_step { committed++; EACH(i) { log[i] = (HAS(heard, i) -> committed : log[i]) }; skip }
  :: else
  fi;
  heard = 0
}

#define CUT(n) log[n] = (log[n] > m -> m : log[n])

inline restore(n) { do :: log[n] > 0 -> log[n]-- :: break od; skip }

inline spoil_disks() {
  if
  :: given = NoBackup; SOME(lost, EVERYONE); SOME(blank, lost)
  :: given = OneBadDisk;
     select(m : 0 .. 3);
     if
     :: lost = BIT(m); SOME(blank, lost)
     :: restore(m)
     fi;
     MAYBE(lost, committed == LAST, 0)
  :: given = Witnesses;
     select(m : 0 .. LAST); /* No disk has more than so many entries. */
     CUT(0); CUT(1); CUT(2); CUT(3)
  fi;
  m = 0
}

/* The operator names those that are gone, and by mistake any that this master or an owner hears. */
inline take_order() {
  SOME(linked, ~lost & ~heard);
  linked = linked | heard;
  if
  :: named = lost | linked
  :: (linked | lost) == EVERYONE || !RULE(12) -> named = EVERYONE
  fi;
  named = ((named == EVERYONE || !RULE(11)) && (linked == heard || !RULE(13)) -> named : 0)
}

inline call_disks() {
  SOME(heard, ~lost);
  if :: take_order() :: true fi;
  d_step {
    EACH(i) { best = (HAS(heard, i) && log[i] > best -> log[i] : best); log[i] = 0 }
    has_disks = IS_COMPLETE(heard | named | (RULE(2) -> blank : 0));
    lacks_entry = best < committed;
    must_heal = given == OneBadDisk && (heard | blank) == EVERYONE;
    committed = 0; best = 0; lost = 0; blank = 0; linked = 0; heard = 0; named = 0
  }
}

/* An order may name any owner that is linked, by mistake. */
inline call_owner() {
  if :: state = Unlisted :: state = Silent :: state = Live fi;
  EITHER(has_restarted); EITHER(is_linked); EITHER(is_named);
  d_step {
    listed = listed + (state != Unlisted);
    listed_linked = listed_linked + (state != Unlisted && is_linked);
    remembering = remembering + (state != Unlisted && !has_restarted);
    live = live + (state == Live);
    live_linked = live_linked + (state == Live && is_linked);
    witnesses = witnesses + (state == Live && !has_restarted);
    if
    :: is_linked && (state != Unlisted || !RULE(5)) && (!has_restarted || RULE(6)) -> present++
    :: else -> missing = missing + (state == Live); silent = silent + (state == Silent)
    fi;
    objects = objects || (lacks_entry && is_linked && !has_restarted && (!is_named || RULE(14)));
    state = 0; has_restarted = false; is_linked = false; is_named = false
  }
}

#define AWAITED (missing + (RULE(8) -> silent : 0))
#define WINS_A_TIE ((2 * live_linked > live && RULE(7)) || !RULE(4))
#define HAS_OWNERS (AWAITED == 0 || present + WINS_A_TIE > AWAITED)
#define TAKES_FLOOR (has_disks && HAS_OWNERS && (!objects || !RULE(9)))
#define IDLE_GROUP_TAKES_FLOOR (HAS_OWNERS && (!objects || !RULE(10)))
#define ARE_ENOUGH_WITNESSES (listed > 0 && (2 * witnesses >= listed || 2 * remembering > listed))

/* Only entry 1 matters here, and the voters' first floors are older. By the first part, a master that
 * has enough owners hears one that objects to a log without it. */
#define NO_FLOOR 2
#define VOUCHES(n) (n != m && floors[n] != NO_FLOOR && (floors[n] <= best || !RULE(17)))
#define SKIPS_OWNERS (VOUCHES(0) + VOUCHES(1) + VOUCHES(2) > RULE(16) && RULE(15))
#define HEEDS_OWNERS (floors[m] == NO_FLOOR || RULE(18))

byte floors[3];

inline pass_floors_on() {
  log[0] = 1; log[1] = 1; EITHER(log[2]);
  do
  :: atomic {
       select(m : 0 .. 2);
       best = log[0] | log[1] | log[2];
       if
       :: floors[m] = NO_FLOOR; restore(m)
       :: floors[m] > log[m] ->
            EITHER(is_linked);
            if
            :: (is_linked -> best == 1 || !HEEDS_OWNERS : SKIPS_OWNERS) ->
                 assert(best == 1);
                 floors[m] = best
            :: else -> assert(best == 0 || floors[(m + 1) % 3] > 1 || floors[(m + 2) % 3] > 1)
            fi
       fi
     }
  od
}

active proctype fleet() {
  mtype state;
  bool has_restarted, is_linked, is_named;

  if :: pass_floors_on() :: true fi;
  do
  :: atomic { committed < LAST -> commit() }
  :: break
  od;
  atomic { spoil_disks() }
  atomic { call_disks() }
  for (m : 1 .. OWNERS) {
    atomic { call_owner() }
  }
  atomic {
    if
    :: given != Witnesses -> assert(!lacks_entry || !TAKES_FLOOR)
    :: given == Witnesses && ARE_ENOUGH_WITNESSES ->
         assert(!lacks_entry || !(TAKES_FLOOR || IDLE_GROUP_TAKES_FLOOR))
    :: else
    fi;
    assert(TAKES_FLOOR || !must_heal || 2 * listed_linked + (2 * live_linked > live) <= listed)
  }
}
