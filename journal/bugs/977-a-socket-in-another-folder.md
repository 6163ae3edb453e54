# Bug 977: a socket in another folder hides the keeper

**Found by** trying what the fix of [901](901-a-smaller-pool.md) had left out.

**How it shows.** Three owners restart together with `socket` in another folder, and no `keeper`. The pins are lost, even once the setting is taken back.

**Cause.** All that leads an owner to its keeper lies in its socket's folder. Elsewhere it finds nothing, as after a boot, and registers a new pool. The masters then give the old one up.

**Why it is open.** The package's unit can write no other folder, so it takes a unit of one's own. To search the whole host would meet other fleets' keepers.
The cure is at the root, which now knows each owner's kernel: a new pool on the same kernel could wait while the kept one has last copies, as a new disk does. That would also hold up an owner whose keeper has died.

**Test.** `test_a_socket_in_another_folder_loses_nothing`, which is expected to fail.
