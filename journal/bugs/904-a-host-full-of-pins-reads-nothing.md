# Bug 904: a host that is full of pins reads no remote value

**How it shows.** The manual says that a read into buffers takes no room in the pool. Between machines links are encrypted by default, and there it did. So a host whose pool held only pins got `Retry` for every value of the others. With plain links it read them all.

**The cause.** A link in TLS cannot be lent, since OpenSSL's state cannot be handed to a worker, and would open all of the link. So every read came through the pool.

**The fix.** [Sealed links](../sealing.md) are lent, with a key for each loan.

**What is left.** Reads still take room where links are not lent: with `data_cipher = "tls"`, for a worker of 0.3, and until `poolkv upgrade finish`. The manual says so. So did reads of hot values, and from slow holders: that was [bug 1112](1112-a-full-pool-refuses-a-hot-value.md).

**The test.** `test_a_host_that_is_full_of_pins_reads_remote_values`. It fills the pools under 0.3 and upgrades them, since 0.4 refuses new pins sooner. Its first form did not, and passed with TLS too.
