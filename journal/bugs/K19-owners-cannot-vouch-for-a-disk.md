# K19: owners cannot vouch for a master's disk

**Found by** a reading of the guarantees. With one master of three dead, restarting a second stops the fleet until the
first is back or is given up, though two disks are good. The proposal was to go on if every live owner is heard, and none
has seen more than the better log has.

**Not changed, since that is unsound.** An owner's word can convict a disk, but not acquit it. Let A run, B restart, and
C be silent. In one run C is dead and B's disk is good. In each of these, C is only cut off and B's disk is old, and A, B
and all owners see the same as in the first:

- B and C have committed an operator's order, such as the replacement of a disk, and C has acknowledged it. No owner need
  have heard yet. A and B would go on without it.
- B has voted for C in a later term, of which A and the owners have not heard. B would vote for A in that term too. Two
  leaders then write different entries under one term and index, which Raft takes for the same.

So the rule would give up "one old disk does no harm" for availability. `poolkv recover` is the operator's word that the
first run is the true one. This is an argument, and no model has checked it.

Nor can `reclaim-disks` go. A power cut may take a delete from every owner's disk and
[witness record](18-old-backups.md#witness-records), and a backup from just before then looks like the true disk. The
simulator's `--disks --backups` shows the value coming back without `doubt-unclosed-disk`.
