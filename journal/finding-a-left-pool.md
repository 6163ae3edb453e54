# Finding a pool that a setting has left behind

## The problem

An owner that misses its keeper registers a new pool, and the masters give the kept one up. Three bugs had that cause.
[901](bugs/901-a-smaller-pool.md) added a link beside the socket, [976](bugs/975-976-settings-at-an-upgrade.md) a search of the socket's folder, and [977](bugs/977-a-socket-in-another-folder.md) moved the folder.
Each guard went by a path that a setting can change.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The root holds a new pool back while the kept one has last copies | It cannot tell a hidden keeper from a dead one, so a keeper's crash would need an operator. |
| Ask each socket in `/proc/net/unix` | The package's keeper has a network namespace of its own. A keeper that serves an owner, or is paused, does not answer. |
| An abstract socket, named for the owner, among the keeper's files | It would end exactly with the pool. But pools of 0.3 have none, each pod has a new network namespace, and any user can take the name. |
| Match by name, port or a hash of `masters`, at the start | Other fleets on the host may share each, and a setting may change each. |
| **Read the keepers' tables through `/proc`, once the fleet is known** | It needs no path and no note, and works with keepers of 0.3. |

## The rule

An owner with a new pool does not register while a keeper on its host holds a sound pool of its fleet and its name, which no running owner has. It ends, and names that keeper. `--fresh` skips the search.
A keeper that has died holds nothing, and no trace of it can outlast a boot.

The table has always named its fleet. Its last words now have a hash of the owner's name too. A pool of 0.3 has none, so its keeper is asked, but only if it is of this fleet and has no owner.

**A wrong guess.** The first draft took a pool for in use if an owner had its table open. But an owner that searches has it open too, so it would have hidden pools from itself and from its neighbours. Only the pool's own owner has a shared mapping.

## What it costs

- The fleet is known only once the masters answer, so the new pool is made first, and given up at the refusal. A host without memory for both gives that as the reason.
- The owner must see its keeper's process, and be of its user. The package's does. The chart fixes both paths. In other containers that share a folder but no processes, the link and the search caught a new name in that folder, and this rule does not. [The trace](bugs/1040-a-hidden-keeper.md) does.
- A keeper that `--fresh` has left behind still holds its pool. Until it is stopped, it keeps out any later run that has no pool.
