# Bug 75: `latest_events` left the fences out

**Found by** a check of the operator's tools.

**How it showed.** The guide says to stop `poolkv events` once it has reached `latest_events`. One that was stopped so missed a fence.

**The cause.** The status listed the shards' numbers, and fences are the root's events.

**The fix.** It lists the root's too, as group 0. The fault tests therefore now wait for every fence.

**The test.** `test_the_latest_events_count_the_fences`.

**The cost.** A master's status has one more field.
