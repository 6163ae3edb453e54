# Bug 131: a daemon exits with 1 at its start

**Found by** a reading of [the list of promises](../../tests/promises.md) against the code.

**Closed: this is what is promised.** Promise O12 allowed only 2 and 3, and now also has 1, for a machine that fails its daemon.

**How it shows.** A daemon that starts while [a name server](advertise-and-dns.md) or [its device](read-error-taken-for-damage.md) fails, or while its port is taken, says so and exits
with 1. The package's units and Kubernetes start it again. Without a supervisor it stays down.

**Why it stays.** Status 2 tells a supervisor not to try again, so a failure that may pass must not use it: that was the first of those two bugs. The daemon could instead wait, and try each step of its start
again. That has not been tried. It would only do what a supervisor does already, and would hide the failure from one.

**The tests.** `test_a_name_server_that_is_out_of_reach_is_no_wrong_configuration` and `test_an_owner_whose_port_is_taken_is_worth_a_restart`.
