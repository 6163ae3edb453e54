# Bug 433: under systemd, a stopping owner kept its master from starting

**Found by** a check of the operator's tools, on a real systemd.

**How it showed.** The only master crashed during `systemctl stop poolkv-owner`, or all three units were restarted on all hosts. The fleet stood still for a day.

**Cause.** The owner's unit was `After=` the master's, so that it drains first at a shutdown. But systemd runs a stop before any start that is ordered against it,
in either direction. The master waited for the owner, which waited for a master.

**Fix.** The two are no longer ordered. `wait-for-poolkv.target` stands between them. systemd orders only units that have jobs, and that one has a job only at boot and at shutdown.

**Tests.** `tests/deploy/test_units.py`, on a real systemd, and `test_only_a_third_unit_orders_an_owner_and_its_master`.

**Cost.** `systemctl stop poolkv-owner poolkv-master` stops both at once. Where that leaves no quorum, stop the owner first.
