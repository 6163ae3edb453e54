# Two processes under one master's name

Of all this, only the numbered runs are left. [disk-identity.md](disk-identity.md) says what replaced the rest, and why.

**The problem.** The guide said to replace a master by starting one of the same name on an empty disk.
If the old one had only hung, it woke with its floor and its memory. The others took whichever run had
spoken last for the current one, so both counted. After one partition each side had two of three names,
led shards and acknowledged writes. It was reproduced on real processes. The simulator had never had
two processes with one name.

## Options

None of the losers was built, since each fails on a short counterexample.

- **A new Raft id for each disk**, as etcd does it. It does not cover a cloned disk. It also needs a
  quorum to admit the new id, so three masters that restart together, one of them empty, would no longer
  recover by themselves.
- **Remember the retired runs in memory.** A master that restarts meets the two runs in either order,
  and may side with the old one while its neighbour sides with the new.
- **Name the run in the marker that admits it**, so that the log orders the runs. Recovery without a
  leader has no marker. Two runs then get floors from the same voters, and each elects a leader.
- **Order the runs by the time of day alone.** Safety would rest on clocks that agree, which nothing else
  in poolkv assumes.
- **Numbered runs, passed on ahead of every message and logged ahead of every vote.** This was built
  (`consensus/recovery/run_table.h`). The time of day is only the first guess at a number. A wrong guess
  costs one round of frames, or at the very worst one restart.

A frame's header grew from 24 to 71 bytes. The table itself travels only until the receiver echoes it.

## Fenced for good

Numbers alone make it safe, but the replaced host would take the name back when it rebooted, and the two
would depose each other for ever. Retiring the old *disk* would refuse a backup from before a wipe, which
the promises allow. So the rule is about processes: a newcomer is refused while an earlier process of that
name is connected. Safety does not depend on that rule, and the simulator answers it only roughly.

That rule was too hasty at first. One master's word fences a process everywhere, and the independent check
got it from a single reset connection, and from a master that was partitioned off together with the old host.
A run on another disk is now admitted only by a master that has been in touch with a quorum of the others, and
has seen no second process, for 2 s (`NameGuard`). That costs nothing, since a newcomer needs that quorum to
catch up anyway. A vote among the masters would also cover one that has lost only the earlier process, for
longer than that, but needs messages of its own.

With that rule, a successor that restarted while the old host was waiting found two newcomers under its name, and
both gave up. A process is now told to give up only while the run that has the name is being heard, and a run on
that run's disk is admitted once it is not. The simulator then found two newcomers, both on new disks, that waited
for ever. Giving the name away after 2 s of its holder's silence (`fe48b63`) was wrong: a link across a partition stays up
for longer, and a replaced host took the name from its running successor in three of four runs of `twins`. A master now
waits until two runs that lack the name call in turn, which shows that the two processes are newcomers.

The independent check also rebooted a fenced host while its successor was restarting, and it got the name
back. A process that loses the name now notes that on its disk. What remains is a host that is switched off
and on without ever hearing of its successor, at the very moment that this is down.

One such host is safe, and two are not. In a review, two of three dead hosts were replaced in turn, and the third
master was then down for the last writes. After a power cut the old hosts booted first, which made a majority of
old disks. They were fenced once their successors started, but by then the logs had diverged. In one run 38 of 96
acknowledged values were gone while status said "Healthy.", and in another 7 of 12 shards had no leader. The third
master's table knew of both successors, but a run's number comes from the clock, so an old disk outbids them. That
disk has no record of its successor's run, just as a backup has none.

Counting a disk as old whenever it lacks a known run would also condemn a good disk after any stray twin.
Refusing a run from another address would miss a successor that keeps the address. So the group's log now records
how far each replica that began empty had to catch up (`Refill`). A log of that name that ends earlier can only be
on the replaced disk, and counts as empty. The two old hosts now stop the group, and it resumes once they make way for their successors.

A second review found the mark too low where the newcomer's floor comes from the voters' logs. It was one entry past
the best of them, but a leader that was cut off before it died has many more, so its disk passed for a good one and
acknowledged entries were lost. The mark is now the start of the next term. Two cases remain, both of which also need
a second disk to be lost: a replaced disk that had just won an election and replicated nothing, and a successor that
comes back after its predecessor has taken the name again.

## Evidence

The simulator pauses a master, starts a twin on an empty, cloned or old disk with an unrelated clock,
wakes the first, and splits the cluster between them. With `fence-old-runs` switched off it fails.
`tests/cluster/recovery/test_recovery.py` does it on real processes.
