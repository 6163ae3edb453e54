# Bug 1518: a strided PyArrow tensor was saved as other bytes

**Found by** a tester of the clients.

**How it showed.** A put of a tensor's first two columns was acknowledged, and other hosts read its first two rows. A read into such a slice wrote outside it, and one into a read-only tensor changed a `bytes`.

**The cause.** The client asked for a contiguous or writable buffer, and trusted the exporter to refuse. PyArrow ignores the request, and describes what it has.

**The fix.** `borrow_buffer`, through which keys and values alike come, checks what it was given.

**The cost.** None.

**The tests.** `test_a_strided_buffer_is_refused_though_its_exporter_lends_it` and `test_so_is_a_read_into_one_that_is_read_only`.
