# Bug 78: encryption could not be turned on in a running fleet

**Found by** a check of the operator's tools.

**How it showed.** After the first owner was restarted with `encrypt_data`, `poolkv wait` never passed. Going on left all values as single copies on
the last owner.

**The cause.** Owners with different settings refused each other's data links.

**The fix.** A link is encrypted if either end asks. An owner that asks still never sends or takes plain bytes.

**Tests.** `test_a_rolling_restart_can_turn_encryption_on` and `test_a_link_is_encrypted_if_either_end_asks`. They replace the two cases that demanded the refusal.

**The cost.** The status no longer points to an owner that was left out. It takes two such owners for a link to be plain.
