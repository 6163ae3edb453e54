# Bug 74: `poolkv drain` succeeded after a restart had ended the drain

**Found by** a check of the operator's tools.

**How it showed.** An owner crashed and was restarted during its drain. The tool said that nothing depended on it any more, while it took new copies.

**The cause.** The tool waited only until the name had no copies, which a new incarnation has not.

**The fix.** The owner must also still be leaving. If the tool sees that it has restarted, it fails at once, and otherwise at its timeout. It does not
give the order again, since a restart is the way to call a drain off.

**The test.** `test_a_drain_fails_if_its_owner_restarts`.

**The cost.** The operator has to give the order again.
