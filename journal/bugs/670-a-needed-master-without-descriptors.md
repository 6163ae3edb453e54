# Bug 670: a needed master went once it was out of descriptors

**Found by** a check of the masters' latest fixes.

**How it showed.** One master was down, and a second stayed at SIGTERM. It ran out of descriptors, stopped, and took the quorum along.

**Cause.** The gate took any survey that failed for a sign that the master is of no fleet.

**Fix.** The master knows that by itself. One that has caught up, and whose address no other fleet claims, stays and asks again.

**Test.** `test_a_needed_master_stays_through_a_want_of_descriptors`.

**Cost.** A master that never gets a descriptor again must be killed.
