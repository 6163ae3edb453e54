# Bug 901: a smaller `pool` dropped the kept pool

**Found by** trying what the users of other stores have reported.

**How it showed.** `64MB` for `64MiB`, on three owners that restarted together. All 32 pins were lost, though they took 8 MiB.

**Cause.** One function gave every reason not to take a kept pool over, and each ended in a drop. Beside damage, those were a smaller size, another owner's name, another release's layout, and a failure to map the table. A changed `socket` or `masters` had the same effect by other ways.

**Fix.** [Only damage and `--fresh` drop a kept pool](../settings-and-kept-pools.md).

**Tests.** `test_changed_settings.py`; `test_pools_shrink_only_by_drains` for the chart.
