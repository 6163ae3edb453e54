/* Runs: two blocks of one writer, which is also their holder, and one leader.
 *
 * A run means exactly its blocks' messages, so put.pml and grants.pml hold for each block. This
 * model has what grouping adds. The writer sends any of its undecided blocks together, as often as
 * it likes, and the leader gathers its answers into runs. Sets of blocks are masks.
 *
 *   BREAK=1  each block is decided once under its own id, and not under the first of its run
 *   BREAK=2  a run of Saved leaves before the run of Decided that was gathered with it
 *   BREAK=3  a run of Revoke leaves after the run of Saved that was gathered with it
 *   BREAK=4  no other message passes a run that is being gathered
 *   BREAK=5  a run of Revoke counts as one revocation for each block
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define BOTH 3
#define OTHER 4 /* a value that the owner has held from the start */
#define COUNT(mask) ((mask & 1) + (mask >> 1 & 1) + (mask >> 2))

mtype = { Saved, Applied, Revoke, Renewed };
chan to_leader = [1] of { byte }; /* runs of Put */
chan to_owner = [5] of { mtype, byte };

/* The shard. */
byte live = OTHER, decided, aborted, ended;

/* The leader. */
byte saved_run, applied_run, revoke_run; /* being gathered */
byte revocations, confirmed;
byte number[5]; /* of each block's revocation */
bool paused, has_paused;
byte told; /* the blocks of whose end somebody has heard */

/* The owner. */
byte undecided = BOTH, granted = OTHER;
bool leased = true;

inline send_run(kind, gathered) {
  if
  :: gathered != 0 -> to_owner ! kind, gathered; gathered = 0
  :: else
  fi
}

inline end_runs() {
  if
  :: !RULE(2) -> send_run(Applied, applied_run)
  :: !RULE(3) -> send_run(Revoke, revoke_run)
  :: else
  fi;
  send_run(Saved, saved_run);
  send_run(Applied, applied_run);
  send_run(Revoke, revoke_run)
}

inline apply_put(block) {
  if
  :: puts & block ->
       if
       :: !(decided & (RULE(1) || puts != BOTH -> block : 1)) ->
            assert(!((ended | aborted) & block));
            live = live | block
       :: else
       fi;
       if
       :: (ended & block) && !(told & block) /* The answer waits until the key has settled. */
       :: else ->
            saved_run = saved_run | (live & block);
            applied_run = applied_run | (block & ~aborted)
       fi
  :: else
  fi
}

inline end_value(block) {
  live = live & ~block;
  ended = ended | block;
  revocations = revocations + (RULE(5) || revoke_run == 0 -> 1 : 0);
  number[block] = revocations;
  revoke_run = revoke_run | block
}

active proctype leader() {
  byte puts;
end:
  do
  :: atomic { nempty(to_leader) && revoke_run == 0 ->
       to_leader ? puts;
       apply_put(1);
       apply_put(2);
       decided = decided | puts;
       puts = 0 }
  :: d_step { !(decided & 2) -> decided = decided | 2; aborted = 2 } /* by its other holder */
  :: d_step { live & 1 -> end_value(1) }
  :: d_step { live & 2 -> end_value(2) }
  :: d_step { live & OTHER -> end_value(OTHER) }
  :: d_step { len(to_owner) <= 2 -> end_runs() }
  :: d_step { (ended & 1) && (paused || confirmed >= number[1]) -> told = told | 1 }
  :: d_step { (ended & 2) && (paused || confirmed >= number[2]) -> told = told | 2 }
  :: d_step { (ended & OTHER) && (paused || confirmed >= number[OTHER]) -> told = told | OTHER }
  :: d_step { !has_paused -> has_paused = true; paused = true; leased = false }
  :: d_step { paused && len(to_owner) <= 1 ->
       if
       :: RULE(4) -> end_runs()
       :: else
       fi;
       paused = false;
       to_owner ! Renewed, 0 }
  od
}

active proctype owner() {
  byte blocks;
end:
  do
  :: atomic { (undecided & 1) && nfull(to_leader) -> to_leader ! 1 }
  :: atomic { (undecided & 2) && nfull(to_leader) -> to_leader ! 2 }
  :: atomic { undecided == BOTH && nfull(to_leader) -> to_leader ! BOTH }
  :: atomic { to_owner ? Saved, blocks -> granted = granted | blocks; blocks = 0 }
  :: atomic { to_owner ? Applied, blocks ->
       /* A writer that has had no Saved takes its copy for a mere cache. */
       assert((blocks & undecided & live & ~granted) == 0);
       undecided = undecided & ~blocks;
       blocks = 0 }
  :: atomic { to_owner ? Revoke, blocks ->
       granted = granted & ~blocks;
       confirmed = confirmed + COUNT(blocks);
       blocks = 0 }
  :: atomic { to_owner ? Renewed, _ -> leased = true }
  :: d_step { leased -> assert((granted & told) == 0) } /* a get */
  od
}
