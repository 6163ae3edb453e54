# K24: a fleet with credentials sent its values in the clear

**Found by** a reading of the manual, which admitted it.

**How it showed.** A tap on the link between two owners saw a value's bytes. Somebody on the path could also change them under the same CRC.

**Cause.** Encryption was off by default, for speed.

**Fix.** An owner asks for it on every data link whose other end is neither loopback nor its own address. `encrypt_data = false` is for a private network.

**Test.** `test_values_that_leave_the_machine_are_encrypted`.

**Cost.** Between machines, a core moves about half the bytes, and there are no direct reads. A restore's p99 went from 5 ms to 14 [when that was measured](../securing-links.md).
