# Bug 112: a key that was an array of Python objects was taken as its pointers

**Found by** a check of the clients.

**How it showed.** A caller gave a table's column as a two-dimensional NumPy array of strings, where a list was meant. Each row was taken as a key of 8 bytes. Python uses addresses again, so other names then gave those values.

**The cause.** A key may be any buffer. Values were checked for pointers, and keys were not.

**The fix.** Such a key raises `TypeError`. A check of that fix found the same with `ctypes.c_char_p`, so every kind of pointer is now refused, in values too.

**The tests.** `test_a_key_of_python_objects_is_refused` and `test_a_pointer_is_neither_a_key_nor_a_value`. The check costs nothing for `bytes` and `str`.
