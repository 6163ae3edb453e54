# Bug 612: a twin beyond a save's first window outlasted its patience

**Found by** a check of the clients.

**How it showed.** With a patience of 50 ms, the fourth block of 2 MiB was saved after 5 s.

**Cause.** One field said both when to shed a save and how long to wait for twins. Later windows zeroed it, so as not to be shed.

**Fix.** They send what is left of it in a field of its own.

**Test.** `test_a_save_waits_for_no_twin_beyond_its_patience`.

**Cost.** Eight bytes in each reservation. A long save may write a block that its twin is writing too.
