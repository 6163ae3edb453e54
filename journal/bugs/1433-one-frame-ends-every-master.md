# Bug 1433: one frame from the `operator` key ended every master

**Found by** a tester of the guards.

**How it showed.** A frame of 300 KB repeated `Subscribe` 20,000 times. No put succeeded from then on, and after a minute each master exited as hung.

**The cause.** The inbox bounded the bytes of messages, and not their work. Each request went through 65,536 kept events on the consensus thread.

**The fix.** Subscribers wait in line, with one place for each link. A poll serves one, and the feed then rests for several times as long.
An owner's request for the members is as cheap to send, so the inbox also takes at most 256 messages of one link for each poll.

To close the link at a second `Subscribe` would have broken the tool, which asks again when it has missed an event.

**The cost.** In a busy fleet, one master admits 15 followers of events a second.

**The tests.** `EventFeedTest.*` and `InboxTest.*`.
