/* One `if_absent` put with `pin`, on a key that has a value with R = 2, against rot, deaths, repair
 * and an overwrite. put.pml has what becomes of the put's own copies.
 *
 * `had` says which machines have had a good copy of each value since the call began. The shard
 * knows only what its record and its roster say, which may be long out of date.
 *
 *   BREAK=1  a put that the shard has turned down is not acknowledged on the record's word
 *   BREAK=2  every holder must answer
 *   BREAK=3  a holder reads its copy before it answers
 *   BREAK=4  an answer counts only for the verification that asked for it
 *   BREAK=5  a pinned value never gives way
 *   BREAK=6  a Pin is only for the value that was verified
 *   BREAK=7  a put that is turned down pins nothing, since it may yet be refused
 */
#ifndef BREAK
#define BREAK 0
#endif
#define RULE(n) (BREAK != n)

#define FIRST 0
#define LATER 1 /* an overwrite, which makes its copies whenever it likes */
#define OURS 2

mtype = { Good, Bad, Dead };
mtype = { Before, Placing, Looking, Verifying, Pinning, Done };

/* The shard's replicated state. */
byte value = FIRST;
bool pinned;
bool away[2]; /* the holder is silent, or has disowned its copy */

typedef Copies {
  mtype state[2] = Good;
  bool had[2]
};
Copies copies[2];

mtype stage = Before;
byte seen;         /* the value that the writer looked up */
bool vouched[2];
bool has_effect;
byte harms;

#define DEGRADED (away[0] || away[1])
#define HAD_COPIES(v) (copies[v].had[0] && copies[v].had[1])

inline note(v, h) {
  copies[v].had[h] = copies[v].had[h] || (stage != Before && copies[v].state[h] == Good)
}

inline begin(first_stage) {
  stage = first_stage;
  note(FIRST, 0); note(FIRST, 1); note(LATER, 0); note(LATER, 1)
}

inline acknowledge(v) {
  assert(HAD_COPIES(v));
  stage = Done
}

active proctype writer() {
end:
  do
  :: d_step { stage == Before -> begin(Placing) } /* its key was just missed, or is not sifted */
  :: d_step { stage == Before -> begin(Looking) }
  :: d_step { stage == Looking || stage == Verifying -> stage = Placing } /* sifting takes too long */
  :: d_step { stage == Placing && DEGRADED && (!pinned || !RULE(5)) -> /* an eviction */
       assert(!pinned);
       value = OURS;
       stage = Done }
  :: d_step { stage == Placing && (!DEGRADED || pinned) ->
       if
       :: !RULE(7) -> pinned = true; has_effect = true
       :: else
       fi;
       if
       :: RULE(1) -> stage = Looking
       :: else -> acknowledge(value)
       fi }
  :: d_step { stage == Looking && DEGRADED && !pinned -> stage = Placing }
  :: d_step { stage == Looking && !DEGRADED ->
       seen = value;
       vouched[0] = vouched[0] && !RULE(4);
       vouched[1] = vouched[1] && !RULE(4);
       stage = Verifying }
  :: d_step { stage == Verifying && vouched[0] && (vouched[1] || !RULE(2)) -> stage = Pinning }
  :: d_step { stage == Verifying -> stage = Looking } /* a timeout, or a refusal */
  :: d_step { stage == Pinning && (value == seen || !RULE(6)) ->
       pinned = true;
       acknowledge(value) }
  :: d_step { stage == Pinning && value != seen -> stage = Looking }
  :: d_step { stage == Looking -> /* refused */
       assert(!has_effect);
       stage = Done }
  od
}

/* Before the call, a holder answers some earlier one. */
active [2] proctype holder() {
  byte me = _pid - 1;
end:
  do
  :: d_step { (stage == Before || stage == Verifying) &&
              (copies[seen].state[me] == Good || (copies[seen].state[me] == Bad && !RULE(3))) ->
       vouched[me] = true }
  :: d_step { value != OURS && harms < 3 && copies[value].state[me] == Good ->
       harms++;
       copies[value].state[me] = Bad }
  :: d_step { value != OURS && harms < 3 && copies[value].state[me] != Dead ->
       harms++;
       copies[value].state[me] = Dead }
  :: d_step { value != OURS && !away[me] -> away[me] = true }
  :: d_step { value != OURS && away[me] && copies[value].state[1 - me] == Good -> /* a repair */
       copies[value].state[me] = Good;
       note(value, me);
       away[me] = false }
  od
}

active proctype others() {
end:
  do
  :: d_step { value != OURS -> pinned = true }
  :: d_step { value == FIRST && copies[LATER].state[0] == Good -> copies[LATER].state[0] = Dead }
  :: d_step { value == FIRST ->
       value = LATER;
       pinned = false;
       away[0] = false;
       away[1] = false }
  od
}
