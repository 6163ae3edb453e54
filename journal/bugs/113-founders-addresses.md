# Bug 113: founders that spelt an address differently were not refused

**Found by** a check of the operator's tools.

**How it showed.** One founder's `--masters` said `localhost` where another's said `127.0.0.1`. The root never got a leader, or one master was catching up for ever, and no log said why.

**The cause.** The root's first entry has the addresses, and each founder writes its own. The charter that founders compare left them out, so they accepted each other with different entries under one id,
and each then took the others' history for a false one.

**The fix.** The charter covers the first entry itself. The log names a founder that differs, and says what to do.

**The test.** `test_a_founder_that_spells_an_address_otherwise_is_refused_and_named`.

**The cost.** The addresses must be the same to the letter at `--format`. Afterwards each master's list is its own affair, as before.
