# Three snippets of the manual failed as printed

**Found by** a check that followed the manual as a new user.

**How it showed.** The C++ one lacked `std::chrono_literals`. Python's `with store.get(key)` raised on a miss. The commands for namespaces named no fleet.

**Cause.** No test ran them.

**Fix and test.** They are corrected, and `tests/cluster/operating/test_snippets.py` takes them from their pages.
