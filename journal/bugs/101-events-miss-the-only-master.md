# Bug 101: `poolkv events` did not follow the only master when it moved

**Found by** the independent check.

**How it showed.** A fleet's only master was moved as the guide says. A running `poolkv events` said that no master answers, and told nothing more.

**The cause.** The tool had been told the new address, but dials one only for a master that it does not hear. It looked at that only when a status came, and none came once the master had gone.

**The fix.** It also looks whenever a link goes down.

**The test.** `test_events_come_from_the_only_master_after_its_move`. The fix costs nothing.
