# Bug 955: two containers on one host counted as two machines

**Found by** reading `--machine`'s default, and then shown with UTS namespaces.

**How it showed.** Two of three owners had one kernel and two host names. Pins got both their copies there.

**Cause.** The default was the host name, which each container has its own of.

**Fix.** [The root groups owners by their kernel](../machines-by-kernel.md). The guide to installing no longer sets `machine`.

**Tests.** `test_shared_kernels.py`, `machines_test.cc`.
