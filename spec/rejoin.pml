/* Three replicas of one Raft group restart at any moment, again and again. The disk of replica 0
 * may come back as an old copy, with any part of its log and term gone, even all of it. No
 * committed entry may ever be replaced. An empty disk is another replica: see succession.pml.
 *
 * Votes and acknowledgements are counted some steps after they were given, so they can outlive the
 * run that gave them. The members do not change, and a leader syncs before it sends: the code's
 * second round of answers, which covers a leader that does not, matters only with five voters.
 *
 *   BREAK=1  a restarted replica does not vote until it has a floor
 *   BREAK=2  nor does it acknowledge entries
 *   BREAK=3  the leader admits it only once an entry made after it asked is committed
 *   BREAK=4  it helps elect nobody whose log is below its floor, itself included
 *   BREAK=5  without a leader, the floor comes from all the voters, not from a majority
 *   BREAK=6  it takes the floor's term as its own
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define N 3
#define TERMS 3
#define LENGTH 2
#define RESTARTS 2

/* A log is the terms of its entries, two bits each. Raft's order of logs is that of RANK. */
#define TERM_AT(log, index) ((log >> (2 * ((index) - 1))) & 3)
#define PREFIX(log, length) (log & ((1 << (2 * (length))) - 1))
#define SIZE(log) ((log > 15 -> 3 : (log > 3 -> 2 : (log > 0 -> 1 : 0))))
#define RANK(log) ((log == 0 -> 0 : 4 * TERM_AT(log, SIZE(log)) + SIZE(log)))
#define MAX(a, b) ((a > b -> a : b))
#define EVERYONE 7

mtype = { Follower, Candidate, Elected, Leader };

typedef Replica {
  mtype role = Follower;
  byte term;
  byte log;

  byte acknowledged; /* as leader: the longest prefix that a follower has ever acknowledged */
  byte commit;
  byte marker[N]; /* as leader: the index that admits each replica that has asked */

  bool has_floor = true;
  byte floor;
  byte answered; /* a bit for each replica that has said where it stands, and the best so far */
  byte best_term;
  byte best_rank
};

Replica r[N];
byte committed; /* the longest log that any leader has committed */
byte restarts;

inline follow(n, new_term) {
  r[n].role = Follower;
  r[n].term = new_term;
  r[n].acknowledged = 0;
  r[n].commit = 0;
  r[n].marker[0] = 0;
  r[n].marker[1] = 0;
  r[n].marker[2] = 0
}

inline append(n) {
  r[n].log = r[n].log | (r[n].term << (2 * SIZE(r[n].log)))
}

inline take_floor(n, floor_term, rank) {
  r[n].has_floor = true;
  r[n].floor = (RULE(4) -> rank : 0);
  if
  :: RULE(6) && floor_term > r[n].term -> follow(n, floor_term)
  :: else
  fi;
  r[n].answered = 0;
  r[n].best_term = 0;
  r[n].best_rank = 0
}

inline restart(n) {
  restarts++;
  follow(n, r[n].term);
  r[n].has_floor = false;
  r[n].floor = 0;
  r[n].answered = 1 << n;
  r[n].best_term = r[n].term;
  r[n].best_rank = RANK(r[n].log);
  /* An admission is addressed to one run. */
  r[0].marker[n] = 0;
  r[1].marker[n] = 0;
  r[2].marker[n] = 0
}

#define HAS_ROOM(n) (SIZE(r[n].log) < LENGTH)

/* What replica n does by itself. */
#define ALONE(n) \
  :: d_step { r[n].role == Follower && r[n].term < TERMS && (r[n].has_floor || !RULE(1)) && \
              RANK(r[n].log) >= r[n].floor -> \
       r[n].role = Candidate; r[n].term++ } \
  :: d_step { r[n].role == Elected && HAS_ROOM(n) -> r[n].role = Leader; append(n) } \
  :: d_step { r[n].role == Leader && r[n].acknowledged > r[n].commit -> \
       r[n].commit = r[n].acknowledged; \
       assert(PREFIX(r[n].log, r[n].commit) == PREFIX(committed, r[n].commit) || \
              PREFIX(r[n].log, SIZE(committed)) == committed); \
       committed = MAX(committed, PREFIX(r[n].log, r[n].commit)) } \
  :: d_step { r[n].role != Follower -> follow(n, r[n].term) } \
  :: d_step { restarts < RESTARTS -> restart(n) } \
  :: d_step { !r[n].has_floor && (r[n].answered == EVERYONE || (!RULE(5) && r[n].answered != 1 << n)) -> \
       take_floor(n, r[n].best_term, r[n].best_rank) }

/* What replica n does with replica m. */
#define TOGETHER(n, m) \
  /* m votes for n. */ \
  :: d_step { r[n].role == Candidate && r[n].term > r[m].term && (r[m].has_floor || !RULE(1)) && \
              RANK(r[n].log) >= RANK(r[m].log) && RANK(r[n].log) >= r[m].floor -> \
       follow(m, r[n].term); r[n].role = Elected } \
  /* m takes n's log, which ends in n's own term. */ \
  :: d_step { r[n].role == Leader && r[n].term >= r[m].term && (r[m].has_floor || !RULE(2)) -> \
       follow(m, r[n].term); r[m].log = r[n].log; r[n].acknowledged = SIZE(r[n].log) } \
  /* m asks n, which leads, */ \
  :: d_step { r[n].role == Leader && !r[m].has_floor && r[n].marker[m] == 0 && HAS_ROOM(n) -> \
       append(n); r[n].marker[m] = SIZE(r[n].log) } \
  /* and is admitted. */ \
  :: d_step { r[n].role == Leader && !r[m].has_floor && r[n].marker[m] > 0 && \
              (r[n].commit >= r[n].marker[m] || !RULE(3)) -> \
       take_floor(m, r[n].term, 4 * r[n].term + r[n].marker[m]); r[n].marker[m] = 0 } \
  /* m asks n, which does not lead. */ \
  :: d_step { r[n].role != Leader && !r[m].has_floor && (r[m].answered & (1 << n)) == 0 -> \
       r[m].answered = r[m].answered | (1 << n); \
       r[m].best_term = MAX(r[m].best_term, r[n].term); \
       r[m].best_rank = MAX(r[m].best_rank, RANK(r[n].log)) }

active proctype group() {
end:
  do
  ALONE(0) ALONE(1) ALONE(2)
  TOGETHER(0, 1) TOGETHER(0, 2) TOGETHER(1, 0) TOGETHER(1, 2) TOGETHER(2, 0) TOGETHER(2, 1)

  /* Replica 0 comes back with a copy from before the first entry, or from just after it. */
  :: d_step { restarts < RESTARTS -> r[0].log = 0; r[0].term = 0; restart(0) }
  :: d_step { restarts < RESTARTS && r[0].log != 0 ->
       r[0].log = PREFIX(r[0].log, 1); r[0].term = r[0].log; restart(0) }
  od
}
