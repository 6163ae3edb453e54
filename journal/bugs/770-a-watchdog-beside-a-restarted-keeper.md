# Bug 770: the watchdog ended an owner whose pool was not kept

**Found by** a check of [the owners' watchdog](K23-lasting-faults.md), which caused it.

**How it showed.** A keeper restarted while its owner hung. The watchdog ended the owner, and its pins were lost.

**Cause.** Only the hung thread looked at the keeper.

**Fix.** At first the watchdog polled the keeper's link itself. After [bug 804](804-a-second-restart-undoes-a-fence.md) it was taken out, and its tests with it.
