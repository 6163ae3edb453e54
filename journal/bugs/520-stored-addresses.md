# Bug 520: the fix of bug 432 refused addresses that 0.2 had stored

**Found by** a check of that fix, before it was released.

**How it showed.** In a fleet founded with addresses like `127.000.001.001:7100`, an upgraded owner dropped its links to the masters, and never served.

**Cause.** The check for leading zeros sat in the parser of all addresses.

**Fix.** Only typed addresses are checked, and refused only if the resolver would read them otherwise than a person does.

**Test.** `test_an_upgraded_owner_joins_a_fleet_with_padded_addresses`.

**Cost.** None.
