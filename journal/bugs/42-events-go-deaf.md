# Bug 42: `poolkv events` goes deaf

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** After masters were added or moved, or the fleet was founded anew, a running `poolkv events` printed
nothing more, neither a gap nor an error. Losses went unreported.

**Cause.** It asked who the masters are only when a link came up. And it did not know which fleet an event was of, so it
took a new fleet's low numbers for repeats.

**Fix.** It asks every second, and subscribes only to masters that name the origin of its fleet. When another fleet has a root and
most of the addresses, it prints a `founding`, and follows that one from its first event. It reads its credentials again when their
files change, and says so when no master answers for some group. The fault tests now run one `poolkv events` from beginning to end.

**Tests.** `tests/cluster/operating/test_following_events.py`, `event_merger_test.cc`, and the scenarios `procedures`, `credentials`,
`formats` and `refounding`.

**Cost.** Each follower costs each master one status a second. The output has a new kind of line, which has no `group`.
