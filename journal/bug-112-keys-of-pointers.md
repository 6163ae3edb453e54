# Bug 112: a key that was an array of Python objects was taken as its pointers

**Found by** a tester of the clients.

**How it showed.** A caller gave a table's column as a two-dimensional NumPy array of strings, where a list was meant. Each row was taken as a key of 8 bytes. Python uses addresses again, so other names then gave those values.

**The cause.** A key may be any buffer. Values were checked for pointers, and keys were not.

**The fix.** Such a key raises `TypeError`.

**The test.** `test_a_key_of_python_objects_is_refused`. The check costs nothing for `bytes` and `str`.
