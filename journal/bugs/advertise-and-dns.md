# A passing failure of DNS ends an owner for good

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** An owner that could not resolve `--advertise` exited with 2, which systemd never restarts.

**Cause.** Every failure to resolve was reported as a wrong argument.

**Fix.** Only an address that is malformed is one. Otherwise it exits with 1, as it does for `--listen`, and is restarted, for as long
as it takes: the units no longer give up after five tries.

**Test.** `tests/cluster/owners/test_advertising.py`.

**Cost.** An owner with a misspelt name is restarted every second, and logs why each time.
