# Bug 28: a tensor or an array was left on recycled bytes

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** `torch.frombuffer(lent)`, where `lent` is a memoryview that is then released, showed other keys' bytes, or
rewrote a saved value. So did an array made through `__array_interface__`.

**Cause.** Both keep an object, and no export of it. The guard for the first wrote into a private struct of CPython, and was
removed with its test. The binding knew consumers of the second kind only by the flags of `numpy.ndarray(buffer=...)`.

**Fix.** A memoryview, its slices and its casts refer to one object, in which their `Py_buffer` lies. The binding finds it among
`gc.get_objects(0)` by its address, and keeps the lease until nothing else refers to it (`python/binding/memoryviews`). Each call
looks for such leases, and so does a thread while there are any. The import fails on a Python that is built otherwise. Every
other consumer that asks to write, or for a shape, is now taken to keep the address, so the view or slot keeps its share until the object is gone.

**Tests.** `test_a_released_memoryview_keeps_its_bytes_until_it_is_gone` and `test_arrays_outlive_their_views_and_slots` in
`tests/cluster/clients/test_python_memory.py`, and `tests/integrations/test_torch.py`.

**Tried first.** Taking every consumer to keep the address. A released view that had been through `bytes.startswith` then held its lease
for as long as a variable named it, and `test_sliding.py` failed.

**Not taken.** A mapping for each view, to be taken away at its release, would turn the wrong bytes into a fault only until
its addresses were used again, and a reader uses addresses too fast to leave them unused for ever.

**Cost.** A view that was given to `torch.frombuffer` holds its lease until the view too is gone. A slot that was given to `file.readinto` is copied at its commit.
On a busy machine, a local hit with a memoryview took 1.5 µs, where 3b8f549 took 0.5 to 1.0. It took 5 µs with 600 young objects, and
700 µs with the collector off and 100,000 of them. A hit alone, a save and a restore into buffers cost no more.

## An extension that keeps a bare address

**How it showed.** An extension asked a view for read-only bytes, gave the buffer back, and kept the address and the view. After the view's `with`, it read other keys' bytes.
So did one that asked with the flags by which the binding knew its own calls.

**Cause.** Such a consumer looks just like a hash or a file's `write`, which were trusted, so that they would not keep a released view's lease.

**Fix.** They get a second mapping of the bytes, which faults from the end of the lease on (`python/binding/guarded_view`). Its addresses go to nothing else while the view
exists, which answers the objection above. Beyond 1,024 such mappings, and for a slot, the object keeps its share instead. The binding now knows its own calls by the address of their `Py_buffer`.

**Test.** `test_an_extension_that_keeps_only_the_view_sees_no_recycled_bytes`, which fails at d6e4290.
At first an empty value, which has no page to map, kept its lease once it had been hashed: `test_a_released_view_of_nothing_holds_no_lease_for_having_been_hashed`.

**What stays.** An extension that keeps not even the view has a pointer to a freed object, as it would with `bytes`. That faults until 64 GiB more have been mapped.

**Cost.** On a busy machine, a local hit and a hash of 4 KiB took 14 µs, where it had taken 2. For 2 MiB it took 570 µs, against 530. `bytes(view)` needs no such mapping.
