# An owner could have a newcomer drained

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** By reading, and then in a unit test. An owner sent a heartbeat that asked to leave, in the name of the incarnation that the
root was about to give out. The newcomer was drained.

**Cause.** The gate lets a heartbeat through if it names no member, since the answer lets an owner register. But the root looks later, on another
thread, and by then the number was a member's.

**Fix.** The incarnation of such a heartbeat is struck out at the gate. It gets the same answer as before.

**Test.** `AnOwnerCannotSpeakForOneThatIsAboutToRegister`, which fails without the fix.

**Cost.** None.
