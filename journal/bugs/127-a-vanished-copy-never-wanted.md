# Bug 127: the simulator never asked for a copy that had vanished before its put was decided

**Found by** the simulator, in one of about 150,000 fresh seeds. The mistake was its own.

**How it showed.** In seed 400811368 a record named an owner that lacked its copy, 40 s after the healing.

**The cause.** A copy that vanishes is missed only when somebody wants it, so after the healing the simulator reads each such key. It stopped doing so as soon as no record named one. Here a put was still undecided then,
since its shard had no leader, and named the vanished copy a moment later.

**The fix.** It goes on asking until everything has healed.

**The test.** That seed, in test_simulated_seeds.py. The system did not change.
