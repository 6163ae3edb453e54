# Bug K9: a former fleet's masters captured owners

**Found by** a reading of the journal, and shown on real daemons: 40 pins of 40 were not found, under a healthy status.

**The cause.** An owner with another fleet's disk counted at a roll call, so that a new founding would not wait for owners with former disks. But that other fleet may be the later one.

**The fix.** When an owner comes over from another fleet, the root commits that fleet's id ahead of its registration. Only disks of such fleets count. A former fleet cannot know a later one's id.

**Not chosen.** Former ids in the disk's label: a label that lacks them, as all of 0.2's do, would fail towards the wrong answer.

**The cost.** If half of the owners come with disks of a fleet that the root has never heard of, a roll call waits until they start with `--fresh`, or `poolkv recover` excuses them. So it does before `upgrade finish`.

**The test.** `test_a_former_fleets_master_captures_no_owner_with_the_true_fleets_disk`.
