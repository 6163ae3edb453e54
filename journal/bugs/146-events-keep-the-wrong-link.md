# Bug 146: `poolkv events` kept a link to the wrong master, and told of no fence

**Found by** a check of the operator's tools, by reading, and shown by another.

**How it showed.** One master moved to another's former address, and the follower's name server was some seconds late. It kept two links to one master and none to the other. A later fence was never printed, with no gap and no complaint, in a healthy fleet.

**The cause.** A name is looked up only while it has no link. And a fence is told only once [every shard's leader has said that it holds](10-fence-told-too-soon.md).

**The fix.** If a master is unheard and another answers at its address, the follower makes its links anew every five seconds, and goes on from the events that it has.

**The test.** `test_events_tells_of_a_fence_though_a_name_once_led_it_to_another_master`.

**The cost.** A few handshakes while the address is wrong. A fence still waits while a shard's leader is out of the follower's reach, and comes once it is back.
