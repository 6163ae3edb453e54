# The simulator's late drain

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** Seed 2950 said that a drain took a value's last copy.

**Cause.** The check, and not the system. An order to drain was committed only after the restart that was to end it. The one owner that was meant to stay
was therefore draining too, no owner was live, and the others rightly left.

**Fix.** After healing, the simulator restarts any owner that the root has as leaving. The check itself is unchanged, and now also runs with a timeout of zero.
