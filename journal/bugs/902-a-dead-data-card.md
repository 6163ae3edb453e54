# Bug 902: copies behind a dead data card still counted

**Found by** trying what the users of other stores have reported.

**How it showed.** One of four owners lost the card to its peers, and kept that to the masters. Nothing was repaired. After a second host's loss, a third of the pins could not be read.

**Cause.** An owner's health went by its leases alone. Its probes of data ports only fed the status.

**Fix.** [An owner that is cut off says so, and its copies count as missing](../cut-off-owners.md).

**Tests.** `test_cut_off_owners.py`, `reachability_test.cc`, and the simulator's `outlast_a_dead_data_card`.
