# Bugs 187 and 188: a floor outlives its log

An independent reading of [the fix of bug 184](183-185-the-roll-call-waits.md) found two ways to lose an acknowledged write, though the owners remember it.
`recover.pml` had one census after one power cut, so it could show neither. No random run had met them.

Both begin alike. Masters a and b are restored from backups, and c has its good disk. The owners check in with a and b, which take c's log as their floor.
Before c is elected, it is restored too. Then:

- **188.** a and b replace their floors with the backups' log, though their owners object. The clause on entries looked only at groups with no floor. They do not campaign
  while those owners are linked, but do once the links drop. This does not need the fix of 184.
- **187.** c hears that a and b have floors, skips the owners, and is elected by them.

`OneGoodDiskTest` shows both at 6f5e291c: a leader that lacks a committed entry is sure of its place. With the rule of 184 taken out, only 188 remains.

Every census is now held against what the owners have seen of its own group, which ends 188. For 187:

| Option | |
|---|---|
| Take the rule of 184 out | A moved master stops the fleet again. |
| Count only voters that have reached their floors | So it does, since the others' floor is the moved master's log. |
| Rely on the fix of 188 | c still takes a low floor. If b then restarts, it goes by a and c, and elects with c. |
| **Each answer tells its floor, which counts only if the best log reaches it** | Chosen. No floor can then be lower than those that vouch for it. An answer also belongs to one round, where a query could be from a run that had ended. |

The floor is a new field of format 11. So until an upgrade from 0.1 is finished, a moved master waits for its owners or for an order, as in bug 184.

`recover.pml` now has a second part, in which three voters restart, are restored and replace floors in any order. `BREAK=17` is bug 187, and `BREAK=18` is bug 188.
