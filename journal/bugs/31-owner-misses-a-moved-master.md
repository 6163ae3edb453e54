# Bug 31: an owner never finds a master that has moved

**Found by** the review of 3b8f549 that tried it under load.

**How it showed.** After the root's leader got a new address, an owner that had slept through that, or was restarted, never
served again. A wrong port in `add-master` for every master stranded all owners, even once it was corrected.

**Cause.** Only the root's leader told owners where the masters are, and owners then dialled nothing else.

**Fix.** Every master tells it, in its answer to a check-in, with the version of the root's state. The owner takes the latest.
It also keeps dialling its configured addresses. A link to an address that the root does not have only brings news, so a master
that is known by two addresses is not counted twice. The fault tests used to rewrite every daemon's `--masters` at each move. They
now correct only an owner's, and only when half of its addresses are wrong, as [bug 1](01-owner-joins-a-stray-fleet.md) demands.

**Tests.** `tests/cluster/owners/test_finding_masters.py`, and `fleet_selector_test.cc`.

**Cost.** One more link for each configured address that the root spells differently, and a few attempts a second at each
that is dead. While every address in the root is wrong, the owners still do not serve.
