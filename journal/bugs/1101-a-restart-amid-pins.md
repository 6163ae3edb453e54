# Bug 1101: an owner that leaves amid its pins stops the others' pins under a quota

**Open.** This is what the fix of [bug 923](923-pins-wait-for-an-absent-owner.md) has left. [The check of the mirrors](../check-of-mirrors.md) met it twice in ten restarts, since all its hosts keep pinning.

**How it shows.** In a rolling restart, the root's leader changes around the time that an owner which has just pinned goes away. Other hosts' pins under a quota then wait for up to 8 s, and
are refused at their timeouts. Nothing is lost.

**The cause.** The root's log lists that owner as one that may hold a grant of room, so the new leader waits it out.

**What a fix would take.** An owner that stops in order could give its grants back, and be struck off the list, before it goes.

**The test** is `test_nor_does_it_stop_others_pins_for_one_that_was_pinning`.
