# When most of a group's disks are gone

**The problem.** Recovery took the best log among all the voters, however many of them were empty. With two
of three disks wiped and the third a few seconds behind, the shard went back in time and said nothing: gets
returned overwritten bytes. With all three wiped it never came back, and blocked every drain. And
`--recover-without`, once in a configuration file, gave up on that master at every later start, so that one
lost disk lost acknowledged writes.

## Stopping

A voter that was given up and a voter with an empty disk are the same thing: neither can vouch for anything.
So one rule covers both. If such voters make a majority, under the old members or the new, there is no floor.

The first draft called a replica empty only until it had a snapshot. But a snapshot can come before the
entries that the replica once acknowledged, and a restart would then hide the gap. A replica that began
empty now keeps its floor in its snapshot's header, and counts as empty until its log has reached it.

## Recovering once

| Option | |
|---|---|
| Keep the flag, and note on disk that it was used | A flag added to every configuration still fires, months later, on a master that had not been restarted. A wiped disk has no note. |
| Drop it, since an empty master of that name does the same | It needs a spare host in the middle of an outage. |
| An order from the tool, held only by the replicas that are recovering | Built. The flag is still read, so that an old configuration starts, and logs that it has no effect. |

## Starting again

| Option | |
|---|---|
| Commit the reset in the root | A master that replays the root's log on an empty disk would make the empty shard again, and two of those would outvote the real one. It also cannot help a lost root, which with five masters is the usual case. |
| Go on from the best log that is left | That is the bug. |
| One founder, which then grows | It would acknowledge writes with a single copy of the log. |
| The tool tells every master to install an empty state at a far higher term and index | Built. Old replicas are simply behind. |

The generation is the seconds since 2020, or one more than any master reports if that is higher. The clock
matters only when no disk is left, and a wrong one makes owners refuse the shard, which `status` shows.

Keeping a lost root's surviving state was considered, so that owners need not restart. It may lack a fence or
a registration, and would then give out an incarnation twice. A new fleet has no such cases.

## What the simulator found

- The same process drew the same secret for the new fleet as for the old, so owners never noticed the
  change (4 of 600 seeds). The secret now depends on the term too.
- A voter first saved a farewell and then the new snapshot. A power loss between the two left no disk that
  knew the fleet's settings (1 of 3,000 seeds). The snapshot now replaces the old one directly.

One more came from reasoning, and `abort-after-reset` now guards it: a put that was applied, read and
overwritten, but never acknowledged, would be sent again to the empty shard and come back.

## What a review found

- **An old log could win a term of the new generation.** "Old replicas are simply behind" is false for a quorum
  of them. They learn the new term from any reply, and then elect one of their own in the next. That takes an order
  that reaches only some masters, or a `--without` for masters that were only cut off. In the unit fleet the old
  leader served again and the group never settled. On real processes the two sides deposed each other, though no get
  saw an old value. A replica whose term is far above its log's now neither campaigns nor counts as intact.
  The second half keeps `reset` available if the only new replica is lost as well.
- **A lost shard could not be reset** if its one surviving replica had been down while a fellow voter was
  removed. It waited for that voter, which the tool neither counted as gone nor accepted in `--without`.
  A voter that is no longer a master now counts as a lost disk. The survivor's log still asks for it by name.
- **Status advised `--format` for a working fleet.** Two masters that had been dismissed from the old fleet
  outvoted the one master of the new, and had nothing to report. Such answers no longer choose the fleet.
  An owner that starts still counts them, and waits until they are stopped.

Two cases are left. Masters that are formatted by mistake, instead of started empty, showed only as catching up until [bug 134](bugs/134-founders-at-odds.md), and
`reset` refuses; the logs name them. And an owner that had no link during `reset --without` does not follow
a fleet that has a minority of the old masters, for the reason in [health.md](health.md).

The independent check found that a second `reset --without` on the same survivor left its groups stuck. The bug
was older: a lone voter's lease has no end, and its time to step down stayed there when the group grew.

## An unreadable label

Refusing to start is the plain answer, but one flipped bit would then need an operator, and a damaged disk is
promised to catch up by itself. The files are moved aside instead, with an error in the log. Nothing is read
that nothing identifies, and nothing is destroyed.
A label that cannot even be opened, as when it belongs to another user, is a different matter: the same slip may
have been made on every master, so the master refuses to start.
