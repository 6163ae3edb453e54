# Bug 134: the status did not say that founders refuse each other

**Found by** a review of the fix of [bug 113](113-founders-addresses.md).

**How it showed.** One of three founders was formatted with other settings. `poolkv status` said only that all three were catching up. Their logs gave the reason once, among many warnings.

**The cause.** The tool tells fleets apart by the id that the root's first leader draws, and there had been no leader.

**The fix.** Each master already reported whom it had refused lately. The status now names the pairs that refuse each other, and says why.

**The test.** `test_the_status_names_founders_that_refuse_each_other`. The fix costs nothing.

**What the fix broke.** A check founded a fleet on hosts that another had left, with the same names. The other's calls made two sound masters seem to refuse each other, so `poolkv wait` never passed.
Two that name the same fleet are now never at odds: `MastersOfOneFleetAreNotAtOddsBecauseTheirNamesakesInAnotherCallThem`.
