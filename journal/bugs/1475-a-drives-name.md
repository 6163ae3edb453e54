# Bug 1475: a drive's folder could spoil the metrics and the log

**Found by** a tester of the guards.

**How it showed.** A Latin-1 letter in a `--disk` made the metrics invalid UTF-8, and a line break began a new line of the log.

**The cause.** Labels and messages went out as they came.

**The fix.** `Metrics::add` and the log's sink pass all text through `printable`, which spells such bytes as `\xNN`. Two
names that differ only there stay apart, which a replacement character would not do.

**The cost.** One more pass over each label and each line.

**The tests.** `Text.*` and `test_a_drives_name_spoils_neither_the_metrics_nor_the_log`.
