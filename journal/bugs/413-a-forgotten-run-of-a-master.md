# Bug 413: a disk waited for an order after one master's restart

**Found by** a check that recorded clients' requests under faults, in `disaster` with seed 117.

**Cause.** Each label listed only the masters' runs that this process had heard. One that was out of reach was
forgotten, and later counted as restarted.

**Fix.** The label keeps earlier runs too, up to 64, unless the master is now suspected of being on a backup. A run that
has ended never answers again, so to remember it is harmless.

**Tests.** `MasterRuns.AreNotForgottenForBeingOutOfReach`.

**Cost.** Up to 512 bytes of the label.
