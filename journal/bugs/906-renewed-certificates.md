# Bugs 906, 907 and 917: renewed certificates were ignored

**Found by** trying what users of other stores have reported, and by following the manual's rotation.

**How it showed.** Daemons ran on past their first certificates' end, and no link came back after a cut (906). A master with
`--stay-while-needed` could not be restarted to mend that, since its survey used the ended certificate (907). The manual's
rotation left out the tool's own folder, and the tool then said that a healthy fleet had no leader (917).

**The fix.** [Daemons renew their credentials](../renewing-credentials.md). A handshake that fails on credentials has an
error code of its own, and the status names such a master before anything that follows from its silence.

**Tests.** `test_renewals.py`, and `CredentialsTest`.
