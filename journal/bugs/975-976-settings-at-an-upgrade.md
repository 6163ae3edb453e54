# Bugs 975 and 976: a changed setting at the upgrade dropped the pools of 0.3

**Found by** trying what the fix of [901](901-a-smaller-pool.md) had left out. An upgrade is when settings are likeliest to change.

**How they showed.** Two owners of 0.3 restarted together as 0.4. With another fleet's `masters` (975), both dropped their pools. With another `socket` (976), all 32 pins were lost.

**Cause.** Both guards rest on notes that only 0.4 makes: a hash of `masters`, and a link to the keeper. A missing note passed for no change.

**Fix.** A pool that has blocks and no hash counts as having had other masters, until its owner has joined its fleet. An owner that finds neither a link nor its keeper asks the keepers in its socket's folder that have no owner.
It does not ask while its own keeper listens, or owners that start together in one folder would hold each other up.
The fix of [977](977-a-socket-in-another-folder.md) has since replaced both that search and the link.

**Cost.** To found a fleet anew in the very restart that upgrades an owner takes `--fresh`. The error says so.

**Tests.** The cases `0.3` in `test_changed_settings.py`.
