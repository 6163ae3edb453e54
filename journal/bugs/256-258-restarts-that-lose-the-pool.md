# Bugs 256 to 258: restarts that lose the pool

**Found by** reading the restart's conditions against what an operator types. No answer was wrong.

## 256: an heir that is restarted before it has joined

**How it showed.** An owner is restarted twice in a row, or again to correct a flag with which it cannot reach the masters. It drained, though its keeper had the pool.
Without masters, or as the only owner, it then never ended, and the second signal that its log asks for gave the pool up, pins too.

**The cause.** Only a member could announce a restart.

**The fix.** An heir that has not registered has no lease to resign and nobody to tell, so it exits at once. To the masters that is a crash during a registration, or nothing at all.

**The test** is `test_an_heir_that_has_not_joined_yet_restarts_with_its_pool`.

## 257: both units are restarted

**The cause.** The owner's unit was ordered after the keeper's, which did not linger. So `systemctl restart poolkv-owner poolkv-keeper` would hold the keeper's stop back until the owner
had left it the pool, and then end it. Nothing is drained, as if the host had failed. A keeper's restart just after the owner's could do the same, since `systemctl` returns before the heir has the pool.

**The fix.** The keeper lingers, as the chart's does, and the units are not ordered, or the heir would wait for a keeper that waits for it.
The order did nothing else: an owner finds a keeper that comes later, and at a shutdown it gets SIGINT and drains.

**The tests** are `test_the_units_let_an_owner_start_while_its_keeper_lingers` and `test_a_lingering_keeper_stays_until_an_owner_has_the_pool`. Neither runs systemd: its order of jobs is taken from its manual.

## 258: a keeper that no successor can find

**How it showed.** The sockets are deleted, and the keeper has not made its own again: it looks twice a second, and under the package it cannot write once the folder is gone.
The owner still had its connection, so a restart moved nothing. Its successor found no keeper, and began with an empty pool.

**The fix.** A pool counts as kept only while there is a socket at the keeper's path, so such an owner drains. A crash at that time still loses the pool.

**The test** is `test_an_owner_drains_for_a_restart_if_no_successor_could_find_its_keeper`.
