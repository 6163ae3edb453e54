# Bug 723: after a drain that could not end, the owner neither restarted nor powered off

**Found by** a tester of the operator's procedures. The restart is [bug 725](bug-725-a-restart-carries-a-drain-out.md).

**The cause.** An owner with an order to drain never left values on its disk, even when the whole fleet had stopped. Without masters it did not even hear of that, since stopping owners told only those that take copies.

**The fix.** Once its time is over, [the masters have gone](bug-811-a-drain-ends-beside-another.md), and every other owner stops too, it shuts down as if it had no order. It still stays for one that is merely away, since its own host may be about to go for good.

**The tests.** `test_a_host_with_a_sound_disk_powers_off_last`; `AnOrderedDrainEndsWithTheFleetAndNotWithAnAbsence`, which catches `give-up-drain-at-shutdown`.

**The cost.** That drain is cancelled, and the disk may have last copies.
