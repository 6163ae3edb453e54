/* Two direct reads of one key on one host, against an overwrite, the reuse of the holder's room, a
 * fence, and workers that stop anywhere. grants.pml has how grants and serving leases end, and a
 * read that gets nothing here turns to the pool, which that model covers too.
 *
 * As with sendfile, the bytes are read from the holder's pool only when the worker receives them.
 * There is no checksum here, since no rule may need one.
 *
 *   BREAK=1  a read takes no record from a lookup that was sent before it began
 *   BREAK=2  no read joins the loan of another
 *   BREAK=3  a worker believes nothing after the loan's end
 *   BREAK=4  it looks at the clock after it has the bytes, and not only before
 *   BREAK=5  it believes nothing once its owner has heard of another fence
 *   BREAK=6  a loan ends within the transfer's lease
 *   BREAK=7  Done waits for the link's return, the loan's end, or the worker's death
 *   BREAK=8  a link that closes, as when its owner dies, is no Done
 *   BREAK=9  a holder follows a hint only with a grant on that value,
 *   BREAK=10 and only while its serving lease holds
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define READS 2

/* The shard. */
bool is_overwritten; /* and acknowledged */
bool fence_holds;    /* the holder's */

/* The holder of the first value. */
bool has_copy = true;
bool has_grant = true;
bool has_lease = true;
bool is_reused;

/* The readers' owner. */
bool has_hint;
bool knows_fence;
bool is_dead;

mtype = { Idle, Begun, Found, Asked, Served, Receiving, Received, Over };

typedef Read {
  mtype stage = Idle;
  bool is_too_late; /* it began after the overwrite or the fence */
  bool is_hinted;
  bool is_lent;
  bool loan_has_ended;
  bool is_kept; /* the transfer's lease, at the holder */
  bool got_other_bytes
};
Read reads[READS];

#define ME reads[_pid % READS]
#define OTHER reads[1 - _pid % READS]

active [READS] proctype worker() {
end:
  do
  :: d_step { ME.stage == Idle -> ME.stage = Begun; ME.is_too_late = is_overwritten || fence_holds }
  :: d_step { ME.stage == Begun && !is_overwritten && !fence_holds -> ME.stage = Found }
  :: d_step { ME.stage == Begun && OTHER.stage == Found && !OTHER.is_hinted && !RULE(1) ->
       ME.stage = Found }
  :: d_step { ME.stage == Begun && has_hint -> ME.stage = Found; ME.is_hinted = true }
  :: d_step { ME.stage == Begun && OTHER.stage == Served && OTHER.is_kept && !RULE(2) ->
       ME.stage = Served; ME.is_lent = true; ME.is_kept = true }
  :: d_step { ME.stage == Found && !knows_fence && !is_dead -> ME.stage = Asked; ME.is_lent = true }
  :: d_step { ME.stage == Served && (!ME.loan_has_ended || !RULE(3)) -> ME.stage = Receiving }
  :: d_step { ME.stage == Receiving -> ME.stage = Received; ME.got_other_bytes = is_reused }
  :: d_step { ME.stage == Received && (!ME.loan_has_ended || !RULE(3) || !RULE(4)) &&
              (!knows_fence || !RULE(5)) ->
       assert(!ME.got_other_bytes && !ME.is_too_late && !knows_fence);
       ME.stage = Over }
  :: d_step { ME.stage != Idle && ME.stage != Over -> ME.stage = Over } /* it gives up, or dies */
  od
}

active [READS] proctype link() {
end:
  do
  :: d_step { ME.stage == Asked && has_copy &&
              (!ME.is_hinted || ((has_grant || !RULE(9)) && (has_lease || !RULE(10)))) ->
       ME.stage = Served; ME.is_kept = true }
  :: d_step { ME.is_lent -> ME.loan_has_ended = true }
  :: d_step { ME.is_kept && !is_dead && (ME.stage == Over || ME.loan_has_ended || !RULE(7)) ->
       ME.is_kept = false }
  :: d_step { ME.is_kept && is_dead && !RULE(8) -> ME.is_kept = false }
  :: d_step { ME.is_kept && (ME.loan_has_ended || !RULE(6)) -> /* the lease runs out */
       ME.is_kept = false }
  od
}

active proctype fleet() {
end:
  do
  :: d_step { !is_overwritten && !fence_holds -> has_hint = true } /* a match */
  :: has_grant = false
  :: has_lease = false
  :: d_step { !has_grant || !has_lease -> is_overwritten = true }
  :: d_step { !has_lease -> fence_holds = true }
  :: knows_fence = true
  :: d_step { !has_grant && !reads[0].is_kept && !reads[1].is_kept ->
       has_copy = false; is_reused = true }
  :: is_dead = true
  od
}
