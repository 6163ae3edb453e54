# Finding a pool that a setting has left behind

Release 0.5 has [dropped the search and the notes](only-format-13.md#a-pool-whose-keeper-is-not-on-record). The root's guard remains.

## The problem

An owner that misses its keeper registers a new pool, and the masters give the kept one up. Three bugs had that cause.
[901](bugs/901-a-smaller-pool.md) added a link beside the socket, [976](bugs/975-976-settings-at-an-upgrade.md) a search of the socket's folder, and [977](bugs/977-a-socket-in-another-folder.md) moved the folder.
Each guard went by a path that a setting can change.

## The options

The last was built first. [The root's guard](#the-cause-and-the-roots-guard) came after a fourth and a fifth bug.

| Option | Verdict |
|---|---|
| The root holds a new pool back while the kept one has last copies | It cannot tell a hidden keeper from a dead one, so a keeper's crash would need an operator. |
| Ask each socket in `/proc/net/unix` | The package's keeper has a network namespace of its own. A keeper that serves an owner, or is paused, does not answer. |
| An abstract socket, named for the owner, among the keeper's files | It would end exactly with the pool. But pools of 0.3 have none, each pod has a new network namespace, and any user can take the name. |
| Match by name, port or a hash of `masters`, at the start | Other fleets on the host may share each, and a setting may change each. |
| **Read the keepers' tables through `/proc`, once the fleet is known** | It needs no path and no note, and works with keepers of 0.3. |

## The search

An owner with a new pool does not register while a keeper on its host holds a sound pool of its fleet and its name, which no running owner has. It ends, and names that keeper. `--fresh` skips the search.
A keeper that has died holds nothing, and no trace of it can outlast a boot.

The table has always named its fleet. Its last words now have a hash of the owner's name too. A pool of 0.3 has none, so its keeper is asked, but only if it is of this fleet and has no owner.

**A wrong guess.** The first draft took a pool for in use if an owner had its table open. But an owner that searches has it open too, so it would have hidden pools from itself and from its neighbours. Only the pool's own owner has a shared mapping.

## What it costs

- The fleet is known only once the masters answer, so the new pool is made first, and given up at the refusal. A host without memory for both gives that as the reason.
- The owner must see its keeper's process, and be of its user. The package's does. The chart fixes both paths. In other containers that share a folder but no processes, the link and the search caught a new name in that folder, and this rule does not.
- A keeper that `--fresh` has left behind still holds its pool. Until it is stopped, it keeps out any later run that has no pool.

## The cause, and the root's guard

[Bug 1040](bugs/1040-a-hidden-keeper.md) hid the keeper's process, and then every folder that had a trace of it. All five bugs shared one default: a pool that the owner did not find was gone.
Now it is gone only on proof. From format 13, an owner reports its keeper's **place**: the socket's path, and its folder's device and inode. Its successor reads that in the root's record of the name.

| The successor finds | The pool |
|---|---|
| No keeper on record, another boot, or a disk that was closed with everything | Is not at stake. |
| That it has asked that very socket | Is its own, or gone. |
| That folder, without the keeper's lock on it | Is gone. |
| Anything else | May exist. |

In the last case it registers with `may_leave_pool`, and `LastCopyGuard` holds it like a run that leaves a disk behind. It joins as soon as the pool has no last copies, and needs no restart for that.
The guard counts for one request at a time, and begins again after each fence, so two owners never pass on each other's copies.

| Option | Verdict |
|---|---|
| Hold every new pool of the same boot. | Keepers that die with their owners would need an operator, though no setting has changed. |
| Compare only the paths. | A container without its volume has the same path. |
| Let the owner in after some minutes. | That makes a slow operator a loss. |
| Have the keeper hold a link to the masters. | It would end with the pool, but also with each master's restart. |

**What it costs.** If a keeper dies with its owner, its folder is replaced in the same boot, and its pool had last copies, the host stays out until another holder returns, it reboots, or an operator says that the keeper has ended. Its log says how.
A run with a kept pool costs the root one more `SetPool`.

## Before format 13

The root's log then has no place and no boot. The first rule for that guessed: a keeper's socket at the successor's own path counted as the former keeper's, and a crashed owner with a disk as one without a keeper. Both guesses lost pools.
Now the rule is the same as in format 13, and only the proofs differ. Without one, the successor doubts. A root of 0.3 would not count, so it then waits for a newer leader.

| Proof | Whom it serves |
|---|---|
| It has that very pool. The id is not enough, since a disk passes that on, so the table also names the last run that joined. | Every usual restart |
| It is in the host's PID namespace, may read every keeper's files, and the search has found nothing. | The package, and the chart with `hostPID` |
| The predecessor's **note** gives its boot and its keeper's place, and the table above says that the pool is gone. Each run puts one behind its witness record, where 0.3 does not look. | Containers with a `state_dir` |
| The record of this socket has no note, so 0.3 wrote it. It is from before this boot, or the socket's folder was in use by then. | The first start of 0.4 in those |
| The predecessor was shutting down, and has closed the disk. | Disks of 0.2, which has no record |
| An operator has made `SOCKET.gone-N`, where N is the predecessor's incarnation. | Whoever has no other proof. It gives up nothing of the disk, as `remove --force` would. |

| Option | Verdict |
|---|---|
| Bring the locks on folders back. | A missing lock proves nothing: the folder may be new, or 0.3 may have run last. |
| The dead socket that a crash leaves, as proof of the same path. | A run that waits, and is killed, leaves one too. The second attempt would pass. |
| The notes in a file of their own. | It cannot show that 0.3 has run since, after a rollback. Behind the record, a note carries the record's checksum, and costs no further write or sync. |
| Refuse whenever the pool is missing. | After a power cut every owner with a disk would need an operator. |

**A wrong guess.** The first draft took 0.3's record for proof by itself. That admitted an owner which had announced a restart and found no keeper at all, where the old rule had waited. It also overlooked a later run at another socket, whose note lies in the same folder.

**What it costs.** A container without the host's processes and without a lasting `state_dir` has no proof once its keeper has died. It waits while its pool or disk has last copies. So does a new machine under an old name.
The proof from 0.3's record compares times of files, and so trusts the wall clock. [Bug 1290](bugs/1290-what-0-3-did-not-note.md) is what it cannot tell. All of this section can go with format 12, and the search with it.
