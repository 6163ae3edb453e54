# N7: a sealed link kept its keys for life

**Found by** [the review of sealing](../review-of-sealing.md).

**How it showed.** Whoever had recorded a link, and later read an owner's memory, could open all that it had ever carried.
The manual did not say that a sealed link shows sizes either.

**The cause.** A link in use was never ended, and one that did end left its keys in freed memory.

**The fix.** The dialer replaces each encrypted data link at a random age of 30 to 54 minutes, and keys are overwritten
with the object that holds them. The manual says what the network sees.

The lapse of a dropped authority could not be used for this. It closes a link at once, which fails its pulls and loses
its notes. Here the successor connects first, and the old link stays until its pulls have ended and its notes have had
ten seconds. A link for questions is replaced at its next question, which waits for one handshake. Lost notes are now
told by the link that carried them, and not by its place in the lane. To change keys within a link would need a new message.

**The cost.** One handshake for each link in about 42 minutes. Links no longer outlast a certificate's end by more than
an hour. Those that an owner of 0.4 has dialled stay until it is upgraded. A worker is not made to forget its loan's key.

**The tests.** `OldLinksTest.*` and `HeldKeys.AreErasedWithTheirHolder`.
