# Bugs 1412 and 1413: a root of 0.3 gave last copies up

**Found by** a tester of the operator's tools.

**How it showed.** Amid an upgrade, while a master of 0.3 led the root, `poolkv remove` ended an owner's last copies without `--force` (1412), and an owner that came without its disk was admitted at once (1413).

**Cause.** The count of last copies is the root's leader's, and 0.3 has none.

**Fix.** [Release 0.5 does not run beside 0.3](../only-format-13.md). Its tool is refused by such a master, and its masters take no order and admit no owner before the format is 13.

**Cost.** A fleet of 0.3 must stop, or go by way of 0.4, which has both bugs until `finish`.

**Test.** `test_the_way_up_gives_no_last_copy_away`, and the rest of `test_unfinished_fleets.py`.
