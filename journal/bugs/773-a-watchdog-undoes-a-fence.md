# Bug 773: the watchdog's restart undid a fence

**Found by** a check of [the owners' watchdog](K23-lasting-faults.md), which caused it.

**How it showed.** An owner was removed or replaced while it hung. Its restart joined again, and fenced the replacement.

**Cause.** Any start takes its name, but nobody had asked for this one.

**Fix.** At first the watchdog left its incarnation in `SOCKET.hung`, and the next run exited if that was fenced. After [bug 804](804-a-second-restart-undoes-a-fence.md) it was taken out, and its tests with it.
