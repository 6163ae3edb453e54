# Bug 977: a socket in another folder hides the keeper

**Found by** trying what the fix of [901](901-a-smaller-pool.md) had left out.

**How it showed.** Three owners restarted together with `socket` in another folder, and no `keeper`. The pins were lost, even once the setting was taken back.

**Cause.** All that led an owner to its keeper lay in its socket's folder. Elsewhere it found nothing, as after a boot, and registered a new pool. The masters then gave the old one up.

**Fix.** It was the third bug of that cause, so no path leads there any more. The owner [looks at what the host's keepers hold](../finding-a-left-pool.md).

**Test.** `test_a_socket_in_another_folder_loses_nothing`, on pools of both releases, and the three that follow it.
