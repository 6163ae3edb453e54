# Bug 1522: a reload parted servers whose layers have biases

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** On a CPU, a Qwen2 got another name from a reload of its own weights.

**The cause.** The tensors that a kernel was lent were named by their order, which a reload changes.

**The fix.** They have their parameters' names.

**The test.** `test_the_order_in_which_a_reload_registers_parameters_does_not_count`
