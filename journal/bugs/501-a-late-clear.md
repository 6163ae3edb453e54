# Bug 501: a delayed clear emptied a namespace that had been made anew

**Found by** a check of the core, with a relay that held bytes back.

**The cause.** A clear goes by name, but the time of the last one was kept by id, and the name came back under another.

**The fix.** A namespace records when it was made. A clear from before that has nothing to end.

**The test.** `test_a_repeated_clear_ends_nothing_in_a_remade_namespace`.
