# Bug N6: `erase-disks` left the values' bytes on the disk

**Found by** listing what the project's own files admit.

**How it showed.** After the order, each value of the former fleet could still be read from `poolkv.values`, until its pages were used again.

**Cause.** The order gave the drive a new label, which voids its rows. Only `--fresh` truncated the files.

**Fix.** The order truncates both files too, and takes their room anew. Until that has succeeded the drive's first sync fails, so it is not used.

**Cost.** None in use. The filesystem may keep the freed blocks' contents. Values are still not encrypted, and a deleted one's bytes stay until its room is used: that is the volume's job.

**Test.** `test_running_owners_use_their_disks_in_a_new_fleet[True]`.
