/* A group has three names, and twice the root gives a name to an empty disk: the same name both
 * times, or two different ones. The group follows by changes of members, as placement.cc orders
 * them. Every disk runs for ever, however slowly, so a replaced one can act at any later moment.
 *
 * No committed entry may ever be replaced: only the latest leader commits, and each has all that
 * was committed before it. And while two names are whole, a leader can be elected though any or all
 * disks of the third are lost. A name stays whole if its predecessor is left running, and is
 * otherwise whole again once the successor has caught up.
 *
 * A change takes effect when it is applied, and that is written down only with the next entry. So
 * whenever a replica acts, it may or may not have restarted and forgotten that its last change is
 * committed. No disk is an old copy, so the first property is shown without the floors of
 * rejoin.pml. An election takes one step, every leader knows what the root has committed, and a
 * replica that leaves keeps its log.
 *
 *   BREAK=1  an empty disk has a new id
 *   BREAK=2  a retired disk never gets its name back
 *   BREAK=3  a predecessor and its successor have one vote between them
 *   BREAK=4  and cast it only together
 *   BREAK=5  an entry is written together with what is committed before it
 *   BREAK=6  a predecessor keeps its vote until the successor shares it
 *   BREAK=7  and then leaves as a learner, like every voter
 *   BREAK=8  a replica without a leader applies a change that another says it has applied
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define N 5
#define CHANGES 8
#define EVENTS 3 /* elections and replacements, together */
#define SAVED 1  /* fewer of them once a predecessor is left running; 0 takes ten times as long */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a > b -> a : b))
#define EACH(i) for (i : 0 .. N - 1)

/* Disks 0 to 2 are the founders. Disk 3 has the name of disk 0, and disk 4 that of 0 or of 1. */
#define FOUNDERS 7
#define NAME(m) ((m == 4 -> last_name : m % 3))
#define DISKS_OF(name) (BIT(name) | ((name == 0) << 3) | ((name == last_name) << 4))
#define NAMESAKES(m) (DISKS_OF(NAME(m)) & ~BIT(m))
#define ID(m) ((RULE(1) -> m : NAME(m)))

/* Names vote, as in raft/quorum.h. */
#define VOTES(name, voters) (((voters) & DISKS_OF(name)) != 0)
#define CASTS(name, set, voters) (((set) & (voters) & DISKS_OF(name)) != 0 && \
                                  (!RULE(4) || ((voters) & ~(set) & DISKS_OF(name)) == 0))
#define IS_MAJORITY(set, voters) ((RULE(3) -> \
  2 * (CASTS(0, set, voters) + CASTS(1, set, voters) + CASTS(2, set, voters)) > \
  VOTES(0, voters) + VOTES(1, voters) + VOTES(2, voters) : \
  2 * COUNT((set) & (voters)) > COUNT(voters)))

/* Members are a set of voters, and above it a set of learners. */
#define VOTER(m) BIT(m)
#define LEARNER(m) BIT(m + N)
#define VOTERS(members) ((members) & 31)
#define EVERYONE(members) (VOTERS(members) | ((members) >> N))

/* A log is the term of its last entry and the number of its changes. That is also Raft's order. */
#define LOG(term, changes) (16 * (term) + (changes))
#define TERM_OF(log) ((log) / 16)
#define CHANGES_IN(log) ((log) % 16)

mtype = { Follower, Leader, IdleLeader }; /* An idle leader has committed its whole log. */

typedef Disk {
  mtype role = Follower;
  byte term;
  byte log;
  short saved; /* the members that it finds when it restarts */
  short next;  /* the members once it has applied its whole log */
  bool may_apply /* they differ, by a change that is committed */
};

Disk d[N];
byte last_name;
byte formatted = 3;        /* how many disks the root has seen */
byte newest = FOUNDERS;    /* the last disk of each name */
byte placed = FOUNDERS;    /* the disks that the root wants as voters */
byte needed = FOUNDERS;    /* the disks of the whole names, less those that may be switched off */
byte running;              /* the predecessors that are left running */

byte last_term = 1;
byte committed = LOG(1, 0);

/* Scratch, which is zero between steps. */
byte n, m, present, has_applied;
hidden short members;
hidden byte i, j, ids, new_term, best, floor, can_elect;

#define APPLIED(m) ((HAS(has_applied, m) -> d[m].next : d[m].saved))
#define HAS_ROOM(term) (term - 1 + formatted - 3 + (running -> SAVED : 0) < EVENTS)
#define CAN_CAMPAIGN(m) HAS(APPLIED(m), ID(m))
#define LEADERS_VIEW ((d[n].role == IdleLeader -> d[n].next : d[n].saved))

inline note_if_caught_up(disk) {
  members = (d[disk].may_apply -> d[disk].next : d[disk].saved);
  if
  :: HAS(newest, disk) && !(EVERYONE(members) & NAMESAKES(disk)) ->
       needed = (needed & ~NAMESAKES(disk)) | BIT(disk)
  :: else
  fi
}

inline commit_if_on_majority() {
  ids = 0;
  EACH(i) { ids = ids | ((d[i].log == d[n].log && d[i].term == d[n].term) << ID(i)) }
  if
  :: d[n].role == Leader && IS_MAJORITY(ids, VOTERS(d[n].saved)) ->
       assert(d[n].term == last_term);
       committed = d[n].log;
       EACH(i) {
         if
         :: d[i].next == d[n].next && d[i].next != d[i].saved ->
              d[i].may_apply = true;
              note_if_caught_up(i)
         :: else
         fi
       }
       d[n].role = (HAS(d[n].next, ID(n)) -> IdleLeader : Follower)
  :: else
  fi
}

/* The disks that are present vote for n. */
inline elect() {
  ids = 0; new_term = 0;
  EACH(i) {
    if
    :: HAS(present, i) ->
         ids = ids | BIT(ID(i));
         new_term = MAX(new_term, d[i].term + 1)
    :: else
    fi
  }
  if
  :: CAN_CAMPAIGN(n) && HAS_ROOM(new_term - 1) && IS_MAJORITY(ids, VOTERS(APPLIED(n))) ->
       printf("%d is elected by set %d in term %d\n", n, present, new_term);
       assert(new_term > last_term && d[n].log >= committed);
       last_term = new_term;
       EACH(i) { if :: HAS(present, i) -> d[i].role = Follower; d[i].term = new_term :: else fi }
       d[n].role = Leader;
       d[n].log = LOG(new_term, CHANGES_IN(d[n].log));
       d[n].saved = APPLIED(n);
       d[n].may_apply = d[n].may_apply && !HAS(has_applied, n);
       commit_if_on_majority()
  :: else
  fi
}

inline append() {
  printf("%d appends to %d\n", n, m);
  d[m].role = Follower;
  d[m].term = d[n].term;
  d[m].saved = (RULE(5) || d[m].log == 0 -> d[n].saved : d[m].saved);
  d[m].log = d[n].log;
  d[m].next = d[n].next;
  d[m].may_apply = d[n].may_apply;
  note_if_caught_up(m);
  commit_if_on_majority()
}

/* Leader n gives disk m another role. */
inline propose(is_voter, is_learner) {
  d[n].role = Leader;
  d[n].log++;
  d[n].may_apply = false;
  d[n].saved = d[n].next;
  d[n].next = (d[n].next & ~(VOTER(m) | LEARNER(m))) +
              VOTER(m) * is_voter + LEARNER(m) * is_learner;
  printf("%d proposes voters %d of members %d\n", n, VOTERS(d[n].next), EVERYONE(d[n].next));
  commit_if_on_majority()
}

#define MEMBERS d[n].next
#define MISSING (placed & ~EVERYONE(MEMBERS))
#define IS_READY(set) ((set) & placed & (MEMBERS >> N) & KEEPING_UP)
#define KEEPS_UP(m) ((TERM_OF(d[m].log) == d[n].term) << m)
#define KEEPING_UP (KEEPS_UP(0) | KEEPS_UP(1) | KEEPS_UP(2) | KEEPS_UP(3) | KEEPS_UP(4))
#define IS_SHARED (COUNT(MEMBERS) > 3)
#define IS_OUTGOING(m) (HAS(MEMBERS, m) && (VOTERS(MEMBERS) & NAMESAKES(m)) > BIT(m))
#define SUCCESSOR_VOTES(m) (NAMESAKES(m) & placed & MEMBERS)

/* What leader n does about disk m. */
inline move() {
  if
  :: m == n /* It has to hand over first. */
  :: m != n && IS_OUTGOING(m) ->
       if :: RULE(7) -> propose(false, true) :: else -> propose(false, false) fi
  :: !IS_SHARED && HAS(MISSING, m) -> propose(false, true)
  :: !IS_SHARED && !MISSING && IS_READY(BIT(m)) -> propose(true, false)
  :: !IS_SHARED && !MISSING && !HAS(placed, m) && HAS(MEMBERS >> N, m) && SUCCESSOR_VOTES(m) ->
       propose(false, false)
  :: !RULE(6) && m != n && HAS(MEMBERS, m) && IS_READY(NAMESAKES(m)) -> propose(false, true)
  :: else
  fi
}

/* The census among the disks that are present gives a floor, and one of them can then win. */
inline check_election() {
  EACH(i) {
    EACH(j) {
      if
      :: RULE(8) && HAS(present, i) && HAS(present, j) && d[i].may_apply &&
         APPLIED(j) == d[i].next -> has_applied = has_applied | BIT(i)
      :: else
      fi
    }
  }
  floor = 0; best = N;
  EACH(i) {
    if
    :: HAS(present, i) ->
         floor = MAX(floor, (CAN_CAMPAIGN(i) || d[i].log < committed -> d[i].log : committed));
         best = (best == N || d[i].log > d[best].log ||
                 (d[i].log == d[best].log && HAS(has_applied, i)) -> i : best)
    :: else
    fi
  }
  assert(IS_MAJORITY(present, VOTERS(APPLIED(best))));
  assert(IS_MAJORITY(present, VOTERS(d[best].next)));
  can_elect = false;
  EACH(i) {
    if
    :: !can_elect && HAS(present, i) && CAN_CAMPAIGN(i) && d[i].log >= floor ->
         ids = 0;
         EACH(j) { ids = ids | ((HAS(present, j) && d[i].log >= d[j].log) << j) }
         can_elect = IS_MAJORITY(ids, VOTERS(APPLIED(i)))
    :: else
    fi
  }
  assert(can_elect)
}

inline give_name() {
  printf("%d gets its name\n", m);
  formatted++;
  needed = (running & newest & NAMESAKES(m) -> needed | BIT(m) : needed & ~NAMESAKES(m));
  newest = (newest & ~NAMESAKES(m)) | BIT(m);
  if
  :: RULE(1) -> placed = newest; propose(false, true)
  :: else
  fi
}

#define MAY_APPLY(m) \
  if :: HAS(present, m) && d[m].may_apply -> has_applied = has_applied | BIT(m) :: true fi
#define MAY_VOTE(m) \
  if :: m != n && HAS(APPLIED(n), ID(m)) && d[m].log != 0 && d[m].log <= d[n].log && \
        !IS_MAJORITY(present, VOTERS(APPLIED(n))) -> present = present | BIT(m) :: true fi
#define MAY_SURVIVE(m) \
  if :: !HAS(present, m) && d[m].log != 0 -> present = present | BIT(m) :: true fi; MAY_APPLY(m)
#define IS_WHOLE(name) (needed & DISKS_OF(name))
#define IS_IDLE (d[n].role == IdleLeader && CHANGES_IN(d[n].log) < CHANGES)
#define REACH(disk) :: disk < formatted && HAS(EVERYONE(LEADERS_VIEW), ID(disk)) && \
                      d[n].term >= d[disk].term && d[n].log != d[disk].log -> m = disk
#define CLEAR n = 0; m = 0; present = 0; has_applied = 0

active proctype group() {
  atomic {
    if :: n = 0 :: n = 1 :: n = 2 fi;
    d_step {
      for (i : 0 .. 2) {
        d[i].term = 1; d[i].log = committed; d[i].saved = FOUNDERS; d[i].next = FOUNDERS
      }
      d[n].role = IdleLeader;
      n = 0
    }
  }
end:
  do
  :: d_step { !RULE(2) && !HAS(placed, 0) -> placed = (placed & ~NAMESAKES(0)) | BIT(0) }
  :: atomic {
       if :: n = 0 :: n = 1 :: n = 2 :: n = 3 :: n = 4 fi;
       if
       :: d[n].log != 0 && HAS_ROOM(d[n].term) ->
            present = BIT(n);
            MAY_APPLY(n);
            MAY_VOTE(0); MAY_VOTE(1); MAY_VOTE(2); MAY_VOTE(3); MAY_VOTE(4);
            d_step { elect() }
       :: d[n].role != Follower ->
            if REACH(0) REACH(1) REACH(2) REACH(3) REACH(4) :: else -> m = n fi;
            d_step { if :: m != n -> append() :: else fi }
       :: IS_IDLE -> if :: m = 0 :: m = 1 :: m = 2 :: m = 3 :: m = 4 fi; d_step { move() }
       :: IS_IDLE && formatted < N && HAS_ROOM(last_term) ->
            if :: true :: formatted == 4 -> last_name = 1 fi;
            m = formatted;
            /* A succession that overtakes another of the same name is of the same kind. */
            if
            :: COUNT(needed & NAMESAKES(m)) < 2
            :: (needed & NAMESAKES(m)) && (running || HAS_ROOM(last_term + SAVED)) ->
                 running = running | (newest & NAMESAKES(m))
            fi;
            d_step { give_name() }
       :: else
       fi;
       CLEAR
     }
  /* This only looks. It knows disks by their own ids, so BREAK=1 has to lose an entry. */
  :: atomic { RULE(1) ->
       if :: m = 0 :: m = 1 :: m = 2 fi;
       present = needed & ~DISKS_OF(m);
       if
       :: IS_WHOLE((m + 1) % 3) && IS_WHOLE((m + 2) % 3) ->
            MAY_SURVIVE(0); MAY_SURVIVE(1); MAY_SURVIVE(2); MAY_SURVIVE(3); MAY_SURVIVE(4);
            printf("name %d fails: set %d is left, and set %d has applied all\n",
                   m, present, has_applied);
            d_step { check_election() }
       :: else
       fi;
       CLEAR
     }
  od
}
