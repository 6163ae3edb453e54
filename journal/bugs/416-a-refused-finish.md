# Bug 416: a refused `finish` takes effect

A check of the tools found that a dead leader's uncommitted entry raised the format after owners had gone back. Now the root
first commits its decision, in the old format, and rises only then. Only a leader can say that nodes may go back. An
uncommitted refusal of an order that was sent twice is `OutcomeUnknown`.

**Cost:** `finish` takes one more commit and one more sending, and waits for a node that fails in between.
**Tests:** `test_from_release_0_2.py` and `order_test.cc`.
Without `decide-before-rising`, the simulator's `--upgrade` fails within some 12 seeds, now that it strands the leader that
gets the order. The fault harness's `upgrade` failed too, in a run by hand.
