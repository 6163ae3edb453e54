# Bug 875: an owner replaced the pool of a keeper that it could not reach

**Who found it.** CI, in a test that failed in 12 of 240 runs on overloaded cores.

**How it showed.** A keeper's socket is deleted, the keeper is paused for over 20 s, and its owner restarts. The only copy of a pin was gone.

**The cause.** The owner saw [the keeper's lock](K4-a-kill-during-a-slide.md), waited for 20 s, and then took "I cannot reach it" for "there is none". With the socket in place, it refused to start beside the same paused keeper.

The test met that by accident. It meant to pause the keeper for a moment, but asked `/readyz` meanwhile, and that request waits for an owner that listens and has not started yet.

**The fix.** The owner refuses to start, and says what to do. The test now reads only the log, and a second one pauses the keeper for the whole wait.

**Cost.** An owner cannot tell whether its last run drained, so it is refused then too, where 0.2 started. `test_an_owner_drains_for_a_restart_if_no_successor_could_find_its_keeper` did start one beside such a keeper. It now kills the keeper first, so the values still come back only by the drain.

Whoever can read the folder can take such a lock, and so keep an owner that has no keeper from starting. The same user could take its TCP port. `--keeper` with a path in a private folder ends that.

**Test.** `test_an_owner_does_not_start_beside_a_keeper_that_it_cannot_reach`.
