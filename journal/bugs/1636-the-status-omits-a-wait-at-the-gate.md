# Bug 1636: the status does not show a wait at the gate (still open, without a test)

**Found by** a tester of the gate for last copies.

**How it shows.** An owner whose registration is refused is only "silent" in the status, and a namesake that waits is not
shown at all. The reason is only in that owner's log.

**The cause.** The root keeps no refusal for the status.

**It is not fixed,** and has no test. Read a silent owner's log before you remove it.
