# Bug 432: settings were cut short, or taken though they could not be meant

**Found by** a check of settings.

**How it showed.** `disk = ["A", "B"]` used only B. Of `disk_size` and `disk-size`, one was ignored. `disk = false` made a folder "false".

**Cause.** The file's values were flattened to texts, and each was set in turn.

**Fix.** These are refused, with the reason:

- a list for a flag that takes one value, a key in both spellings, and `true` or `false` for what is no switch;
- `fresh = true` in a file, which would drop the values at every start;
- a folder with `,` or a leading `~`, unless it exists, so that what was stored in one still opens;
- a size from 1 to 999 with no unit, a `spin` above a second, and an empty `machine`;
- an `advertise` that nobody can dial, and an IPv4 address that is not four plain numbers.

A flag that is repeated on the command line still takes its last value, since the chart's `extraArgs` override that way.

**Tests.** `test_an_owner_refuses_what_cannot_be_meant` and `FlagsTest.WhatCannotBeMeantIsRefused`.

**Cost.** A daemon with such a setting no longer starts until that is corrected.
