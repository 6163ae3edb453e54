# Bug 1631: an old value was settled on its one bad copy

**Found by** a tester of the gate for last copies.

**The attempt.** A value from before 0.3 waits for all its holders before it gets its second CRC
([bug 978](978-a-repair-before-the-comparison.md)). A change between 0.4 and 0.5 waited only for values whose CRC32C others
share, which it took to be equal records that each end in their own. It also let two copies outvote a third.

**How it showed.** A value had 16 fixed bytes, a body, and the body's CRC32C. A stray write had put another such value over
one copy, and the good holder was late. A get gave the other value's bytes, and later so did one on the good holder.

**The cause.** No list of such layouts is whole.

**The fix.** The change is undone, and was in no release. The majority went too: two copies that are damaged alike would
outvote a good one, which turns a reported loss into a wrong answer.

**The cost.** The stall of bug 978 is open again, and one bad copy of three is a reported loss, as in 0.4.

**The tests.** `test_no_repair_takes_the_place_of_a_holder_that_is_late`, and
`test_an_old_value_is_read_while_a_holder_is_away`, which shows that a value of no known layout waits too.
