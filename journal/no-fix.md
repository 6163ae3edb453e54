# Losses and wrong answers that we had called unfixable

**The problem.** Eleven known losses and wrong answers had the verdict "no fix", each by reading. A tester of the operator's tools, who had written
none of those verdicts, tried to refute them. Only the two mechanisms of the kernel that are marked *tried* were run, and no fix was built.

| Outcome | Bugs |
|---|---|
| A fix exists | Rests of 27 and 903 |
| A part can be fixed | Rests of K10, 26 and 956; 166; rest of 955, but only by refusing to guess |
| No fix | Rests of K16 and 28; N3; K59; N2, for another reason than the one given |

**Rest of 27 (a view shows changed bytes on a host that trusts its memory): a fix exists.** The verdict only says that the fix is slow. Make `--trust-memory no` the default. Every view is then verified, as it already is on hosts without ECC. That costs about 23 microseconds
for 256 KiB and 198 for 2 MiB, so views miss the user's 20 microseconds: the user's exact bytes and its latency cannot both be had.
Reads into buffers, which the engines use, cost no more. Bytes that change while a view is already open stay beyond any check.

**Rest of 903 (a cancelled `asyncio.to_thread` write saves later bytes): a fix exists.** The verdict says that no code of poolkv runs, but here poolkv's call is
running, or has yet to begin. The Python client can see that it is on an executor's thread, by the frames of `concurrent.futures.thread`. There it can refuse a buffer that
is not immutable, unless the caller passes a flag. That ends the pattern that 0.3's manual advised. Copying at the call's start is not enough, since the cancellation can come
just before it. The cost is that sound programs with thread pools must add the flag. A thread that the caller starts by hand remains a case of 166.

**Rest of K10 (a device's late write to an `in_place` slot): the worse half can be fixed.** It is true that pinned pages cannot be taken back, but they can be given away.
Punch a hole in the room when such a slot is aborted, when its worker dies, or when its value ends, and the next value gets new pages. The journal dropped this because it failed for a part of a huge
page. It works for a whole one (*tried*: a late io_uring write reached the room after a punch of 256 KiB, and not after one of 2 MiB). So give such slots whole huge
pages, or a segment of small pages. No late write then becomes part of another value, and nothing is copied. It costs new pages for each such slot. A late write can still spoil the
writer's own copy of its own value: later reads notice that, but a view that is already open does not.

**Rest of 26 (a write to the weights that is undone between two checks): fixable in the engine's own CPU memory.** The verdict says that such a write leaves nothing to read,
but the page tables see it. Protect the weights' pages, and let a fault handler count the write and allow it (*tried*: an undone write through a bare pointer was counted, and a read was not).
The journal's trial of `mprotect` had no handler, so the process died. That covers pointers, NumPy and aliases. A system call that writes there would fail instead, which
userfaultfd's write protection should avoid (not tried). There is no such fix for another process's write or for a GPU's memory, which is where real weights lie. So the gain is small.

**Rest of 956 (two nodes go without a drain): no fix for a power-off, but a scale-down can be fixed.** Two hosts that lose their power are R failures, which the promises allow to lose
values. A scale-down is announced, however. The cluster autoscaler waits for every pod that is not a DaemonSet's or a static one, and obeys its disruption budget (its `drain.go` was read). A small ordinary pod beside each
owner, which ends only after that owner has drained, would make it wait. Something must keep one such pod on each node, and that is close to a new feature. The autoscaler's
eviction by priority waits for DaemonSets too, but only on nodes with other pods, and no chart can turn it on.

**Rest of 955 (two virtual machines on one host hold both copies): it cannot be detected, but it need not be guessed.** A guest cannot see its host. It can see that it is a guest, by the
processor's hypervisor flag. Such an owner could refuse to start without `machine`, which is the fix that containers have. The silent default then goes, and only a false name
remains. It costs one more setting on every cloud host, where the operator often cannot know the true host either.

**166 (a buffer that changes during its put is saved torn): no full fix.** A caller that has stopped half-way through its own write looks exactly like one that meant those bytes. A buffer that
changes *during* the call is different: a second checksum of the source after the copy would refuse most such puts, at the cost of one more read. That only narrows the bug. The store
saves bytes that the caller's buffer really held, so no promise is broken.

**Rest of K16 (two copies from before 0.3 differ, and both pass their only checksum): no fix.** The release that stored the value kept nothing that tells the copies apart. A disk's hash or a
cached copy may have been taken after the damage, so to choose by them risks a wrong answer. A majority of three [risks one too](bugs/1631-an-old-value-settled-on-one-copy.md).

**Rest of 28 (a bare address, or a GPU's pending copy, outlives its tensor): no fix.** The caller has ended its lease, and the promises protect only bytes under a lease. A mapping for each view would
turn the processor's late reads into faults until the addresses came round again, but a device reads pinned pages whatever is mapped.

**N2 (one lost shard costs every value): no fix is due, but the given reason misses the point.** It shows that the lost shard's values cannot be saved, and the complaint is about the other shards' values. Those could
be kept by starting only the lost shard empty, which `poolkv reset` once did. But by default every shard is on all masters, or all but one, so a loss that stops one shard stops
most of them, and the root too. That is beyond the user's minority. Only a fleet with `--accept-loss-by-a-minority` would gain much, and `reset` was deleted after bugs of its own.

**N3 (a mistaken `poolkv recover` beside an old disk begins a false history): no fix.** A dead node and a cut-off one look alike, and the order is already refused if anybody hears a named master, and overruled by any owner that has seen more. To end all values at
each such order would turn old bytes into misses, but would lose saved values in every correct recovery. Without the order, a fleet with one dead host could stay down for good.

**K59 (a stale local hit after a pause that the hypervisor hides): no fix within the promises.** There is a way without clocks: let an overwrite or a delete wait until every host with a copy has confirmed it.
One dead host would then block those keys until an operator swore that it was dead, which only moves the trust. Asking on each hit breaks the 20 microseconds. The user asks for leases that expire, and those need a clock.

## What we chose

**27 and 903 are open bugs, and no longer limits.** Neither fix is built, since each breaks something that 0.4 promises. To verify every view ends the local hit
of 20 microseconds. To refuse mutable buffers on an executor's threads breaks programs that save from a thread pool correctly. The partial fixes of K10, 26, 166 and 956 are untried.
