# Saving again what failed to load, in the tier, SGLang and LMCache

**The problem.** With both holders of a prompt's first block dead, every request was promised the block, waited two seconds for it, computed it, and did not save it.

**The wrong guess** was that each engine skips what its lookup had found, as our connector for vLLM did. None of these three does. vLLM's offloading and SGLang back up
whatever they compute, and LMCache sets its count of stored tokens back after a failed load. The saves were lost in our own `BlockCache`, which they share:

- A load that gets no answer begins a rest of a second, in which every call missed. The save of the recomputed blocks comes in just that second.
  Now such a rest spares saves. One that a lookup begins does not, since the store itself is silent then, and SGLang's one thread of backups would wait out each timeout.
- After a restore had stopped, `load` asked for the remaining blocks with a get, which waits for dead holders. It now gets only those that an inexact lookup finds.
  That costs one more round trip, and only for a load with a gap.

To end the rest after loads altogether would be simpler. But where lookups work and no bytes move, each of SGLang's prefetches would then wait its whole timeout.

**The tests.** `test_what_failed_to_load_is_saved_again`, for each of the three under the engine's own code, and
`test_a_block_whose_holders_are_dead_misses_alone_and_is_saved_again`, which kills the holders.
