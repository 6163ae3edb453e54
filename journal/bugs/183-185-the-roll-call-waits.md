# Bugs 183 to 185: the roll call waits for a person

[The independent check](../independent-check.md#after-the-roll-call) found three stalls at fc5a9c4b. None gave a wrong answer or lost a value.

## 183: a removed master is still listed

A master was removed, and another's `--masters` kept its name. After a power cut with one more host gone, that master took the name for a newcomer's that its disk had missed.
So `poolkv recover` printed no command for it, and the status said to start every master (`old-hosts`, seed 81001).

| Option | |
|---|---|
| Ignore a name that the disk knows as removed | It may have been added again since, which is what the command line is there to show. |
| **Still demand the name, but put it in the advice** | Chosen. No check is weaker. If an owner knows that master as a member, no order is advised, as before. |

## 184: a moved master waits for owners that wait for it

A master moved with its disk, and another restarted before `add-master`. The moved one had the root's longest log, so nobody else could be elected. It waited for the owners, who learn its address only from
the root's leader. The fleet stayed stopped (`procedures`, seeds 81003 and 81004). 0.1 healed. A test had met this too, and had been given an order to get past it.

| Option | |
|---|---|
| Correct every owner's configuration, as the status said | That is 600 hosts, during an outage. |
| The other masters tell the owners the address | They know only where the link came from. It needs two new fields. |
| **Skip the owners once most of the group's voters have floors** | Chosen. Each query already says whether its sender has one. |

Those voters have passed their own roll calls, or never restarted, and would elect without this replica if its log were shorter. So the first majority of floors is as hard to get as before.
The clauses on disks and entries still hold. That argument had [a hole](187-188-a-floor-outlives-its-log.md). If most masters move while all are down, the owners must still be told.

## 185: a retired disk does not answer for its successor

A master's disk was replaced by a backup of the one that it had succeeded, and the others restarted. They waited for the lost successor, and the retired disk would not exit before they had elected
(`old-hosts`, seed 81004; `disks-4`, seed 82001). The simulator had met this too, and its operator had been taught to give the order.

One function said both who may succeed a voter and who answers for it. A retired disk must never succeed, but it shows as well as an empty one that the voter's disk has left that address. It now answers,
unless the group would then be lost. A first version lacked that exception, and two unit tests showed that it no longer named the missing disks.
The cost is that of the empty disk: it counts as that master's failure, even if the right disk is only unmounted. To wipe it, as the master advises, had that effect already.
