# Bug 1633: a namesake with a blank disk locked a stopped owner out

**Found by** a tester of the gate for last copies.

**How it showed.** An owner had stopped with last copies on its disk. A new host started under its name, and was admitted
as its heir. The true owner was then refused, and its 20 pins gave `Retry`.

**The cause.** A clean stop let any successor in. The count then gave the newcomer the copies that it only awaited.

**The fix.** A host with another machine name and another address goes through the gate, unless it brings a closed disk.

**The cost.** Such a host that replaces a stopped one, whose disk had last copies, waits for `poolkv remove --force`.

**The limit.** A newcomer with the same machine name passes for the owner with a new disk. Stop it, and the owner joins.

**The tests.** `test_a_new_host_waits_under_the_name_of_a_stopped_disk`, and `test_a_stopped_disk_moves_to_a_new_host`.
