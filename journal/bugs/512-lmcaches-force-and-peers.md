# Bug 512: LMCache could hand us wrong bytes after a forced clear, or from a peer

**Found by** a check of the clients, by reading.

**How it showed.** On LMCache's real storage manager, a clear or a delete with `force` gave the memory of a chunk whose save was waiting to the next chunk. We would have saved that one under the first's key, for every host.
And a P2P peer may supply chunks that went through another encoding, from which the engine computes on. That was not run.

**The cause.** The backend is given bare memory, and trusts LMCache's lock on it. The keys cover only this server's encodings.

**The fix.** With our adapter, `force` leaves chunks that are locked, and logs so. To wait for our jobs would miss one that LMCache has locked and not yet handed to us. P2P is refused at the start.

**The cost.** Locked chunks go only once their locks have ended or expired. LMCache's servers share through poolkv alone.

**The tests.** `test_force_frees_no_memory_that_a_save_has_yet_to_read` and `test_a_server_that_takes_chunks_from_peers_is_refused`.
