# Bug 905: control links that lost large packets stopped all puts

**Found by** trying what users of other stores have reported.

**How it showed.** The cards had jumbo frames, and the switch between owners and masters did not. `poolkv wait` passed. One save of 200 blocks
then stopped all puts until the switch was mended, and nothing named the cause.

**The cause.** A link that had stalled was dialled again, and was given the same large batch.

**The fix.** After a link has stalled, its dialer asks for segments of 1,220 bytes, which holds in both directions. Its log names the MTU.
Each such link still stands once, for about four seconds.

**Not chosen.** Small segments on every control link, which would cost the masters' logs their jumbo frames on sound networks too. A padded greeting,
which names the fault for certain, but leaves the fleet stopped.

**The test.** `test_links_that_lose_large_packets_go_on_with_small_ones`.
