# The pool's memory: huge pages or not

A 64 GB pool in 4 KiB pages costs each of 24 workers its own page tables, and a fault for each page
that it touches first. Huge pages avoid both, but hosts seldom set any aside, and Debian gives shared
memory none by default (`shmem_enabled` is `never`).

## Options

1. **hugetlb.** Needs root to reserve. Used if the whole pool fits in what is reserved. No machine
   that we had reserves any, so only the fallback from it has been run.
2. **`MADV_COLLAPSE`** (Linux 6.1) ignores `shmem_enabled`. It collapses only a range that has a page
   already, so the owner allocates one byte in each 2 MiB and lets the kernel clear the rest. We
   feared that workers would still map the result 4 KiB at a time. On the kernel tested (7.3) they do
   not, given mappings that are aligned to 2 MiB. Older kernels were not tried.
3. **Small pages**, which remain as `--no-huge-pages` and wherever a collapse fails.

`poolkv-bench pool --pool 64GB [--no-huge-pages]` at 7dfc137: 24 workers, the pool 90% full, every
page touched by every worker.

| | Huge, quiet, 32 cores, three runs | Huge, busy, 16 cores | Small, busy, 16 cores |
|---|---|---|---|
| Start of the cluster to the first put, s | 16.8, 3.2, 3.3 | 18.1 | 10.1 |
| All 24 workers attach, ms | 26, 29, 27 | 2.1 | 2.4 |
| SIGKILL of the owner to a put by every worker, s | 2.7, 2.6, 2.8 | 7.0 | 12.2 |
| Each worker touches every page, s | 1.2, 1.2, 1.0 | 1.1 | 7.9 |
| First read of a MiB's pages, µs | 10, 11, 10 | 7.6 | 48 |
| Index, lease tables and mailboxes, MiB | 31 | 31 | 31 |
| The owner's heap, MiB | 20 | 20 | 19 |
| Page tables, owner and each worker, MiB | 0.7 and 0.6 | 0.7 and 0.6 | 120 and 117 |
| Idle owner, share of a core | 0.66%, 0.79%, 0.73% | 0.52% | 0.52% |

In all, 65 MiB beyond the pool with huge pages, and 2.9 GiB without. The two slow starts were each the
first on their virtual machine, whose host probably had yet to back that much memory. "Busy" means
that other work kept the machine's other 16 cores, and its memory bus, loaded.

**Choice:** 1, then 2, then 3.

## The first write, without huge pages

Copying a MiB into a fresh mapping, in µs, in two runs on the busy machine:

| | First time | Again |
|---|---|---|
| Huge pages | 142, 150 | 141, 138 |
| Small pages | 538, 469 | 172, 122 |
| after `MADV_POPULATE_WRITE` | 257, 228 | 218, 201 |
| after `MADV_POPULATE_READ` | 236, 204 | 218, 190 |
| after reading one byte in each 64 KiB | 233, 218 | 144, 153 |

The system calls were the obvious answer, but they walk the page tables every time. A read fault maps
sixteen pages at once, writable, and costs nothing once they are mapped. The client does that for
every slot.

## Too little memory

A memfd has no limit of its own, so backing one that does not fit ends in the OOM killer, not in an
error. The owner therefore compares the pool with `MemAvailable` and with every cgroup above it first.
It waits only while that figure is rising, as it does when a dead owner's pool is being unmapped.
Another process can still take the memory between the check and the end of the start.

## NUMA nodes and swap

Workers on every socket read the whole pool, so no node is the right one for a value. Left to the first touch, the pool follows the threads
that fill it. An owner that is confined to a few cores would then take one node's memory, and only that node's bandwidth.

| Option | Verdict |
|---|---|
| `MPOL_INTERLEAVE` on the mapping | By our reading, it goes by a small page's index. A huge page is made where its first small page lies, so with two nodes all of a file's would lie on one. It would also take a GPU's memory, where that is a node. Not tried. |
| libnuma | A dependency for two system calls. |
| **Each step of 32 MiB prefers the next node that has processors** | Chosen. A node that is full is passed over, and an operator's own policy stands. |

In an emulated guest with Linux 6.12, two nodes with processors and one without, each of the two got exactly half, in huge pages and in small ones.
**No host with several real nodes has run it**, so its gain is not measured. Where a container forbids `set_mempolicy`, the first touch decides as before.

The pool is locked with `MLOCK_ONFAULT`, so that an heir need not map a whole pool before it serves. Between two owners a kept pool is not locked.
An owner that may not lock it starts all the same, since poolkv needs no root, and warns if the host has swap.
