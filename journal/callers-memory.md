# The caller's memory

A review got wrong bytes from correct programs without touching the protocol. Each case was at the
border between the client and memory that the caller can reach, where the simulator does not go.
Only the chosen designs were built, so the options that lost have reasons here and no numbers.

## A value copied twice

`get_many_into` copies values as they arrive, and remembered only how many *leading* keys it had
copied. A key behind a missing one could be copied again later, from a newer and shorter put, under
its old size: 512 KiB of each put in one 1 MiB result. Now each key's first copy is its result. The
same record refuses a value that would overwrite another in overlapping buffers. Refusing every call
with overlapping buffers would be simpler, but rejects one large buffer that is offered to keys of
which one is expected.

## Cancelling

A cancelled `await` used to interrupt the call and then await its end. A second cancellation, which
anyio's scopes send on every turn of the loop, ended that wait too. In 9 or 10 tries of 10 the call
then wrote to a reused buffer, or saved a mixture of two requests' bytes under a valid checksum.

| Option | |
|---|---|
| Await the end in a loop that swallows cancellations | It spins under anyio, and a coroutine that is being closed cannot await at all. |
| Block the loop until the call ends | A waiting call looks up only every 50 ms, and each cancellation would stall a server that long. |
| Copy through buffers of the client's own | Every call pays a second copy for the sake of a rare one. |
| **Take the buffers back, and let the call end later** | Chosen. |

Every access to the caller's bytes now goes through `Deadline::copy_in_steps`, 4 MiB at a time, and
on a queue's thread each step holds that call's `BufferLoan`. Revoking the loan waits for one step at
most. The same place looks at the timeout and at Ctrl-C, which copies had ignored. A call may copy one
step after its time, or a `timeout=0` on a small local value would fail. Over 300 interruptions of a
16 MiB restore on a busy machine, `interrupt` took about 10 µs at the median, and 5.6 ms at worst.

A task that is cancelled before it starts never runs its coroutine, so no `except` of ours could see
it. asyncio does call `throw` on that coroutine, and so a `Pending` is now a coroutine itself.
Starting calls only when they are awaited would also cover a caller's own wrapper, but would end both
the overlap with computation and polling from inside a loop. Our first `throw` left the exception in
a cycle with its own frame, and so cancelled gets kept their views, and the budget, until a collection.

## A released memoryview

`torch.frombuffer(m)` keeps the memoryview `m`, and not an export of it. So `with` can release `m`,
and the tensor is left on recycled bytes, or on a slot that is then committed without a copy.

| Option | |
|---|---|
| Map each view apart, and unmap it at release | Also catches bare addresses, but puts two system calls and the page faults on every local hit. |
| Keep the lease as long as the `View` object | The tensor does not keep that object either. |
| Keep it as long as CPython's managed buffer | Built, and in use up to 832a25f. Taken out: see below. |
| **A weak reference to the memoryview** | Chosen. It reaches only the one that we make, `slot.buffer`. |

All memoryviews of one export refer to one managed buffer until they are destroyed. It gives the
export back when its count reaches zero, or else in its destructor, and the binding used to start that count at
one. That covered every memoryview. But it found the count by reading in front of the `Py_buffer` that it was
given, in a struct that Python does not promise. It needed a probe at import, did not work where Python
was built with assertions, could break with any release, and ruled out the stable ABI, and so one wheel for all Pythons.

What that gave up is one case: the caller makes a memoryview (with `memoryview()`, a slice or a cast), gives that very
object to a consumer that keeps no export, and releases it. The tensor then holds no lease, like a bare address, and
[the guide](../docs/using/python.md#what-the-client-cannot-protect) says so. The same code leaves a tensor on freed memory
with a `bytearray` or an `mmap`. NumPy is not affected, since it keeps an export or the memoryview's `obj`.

That copy used to be reserved within the budget, for all slots at once, so half a budget of slots
with live arrays was the most that could be committed. The owner now admits such copies beyond it.
There is at most one for each slot, so twice the budget always suffices, and each ends at its commit.
Since [a slot's buffer became private](bugs/27-stray-writes.md#a-late-dma), no such second room is needed.

## A forked child

The pool was kept from children with `MADV_DONTFORK`, and we had believed that an inherited array
would therefore fault. But the hole is just the size of the pool, and the child's own connection
mapped the pool into it: the array worked again, without a lease. A fork handler now fills each hole
with an inaccessible mapping. Copying what the parent holds would let the child read it, at a cost of
up to a third of the pool for each fork.

## Tensors

nanobind's import of DLPack ignores lanes, so packed FP4 was saved at half its size. When PyTorch
refused to export a conjugated tensor, nanobind exported it by another way, without the conjugation.
The binding now reads the capsule itself, and refuses whatever is not one run of the tensor's values.

A second review still saved pointers. NumPy has no buffer format for `StringDType`, or for a record with both
a date and an object, and without a format we had assumed plain bytes. Such arrays are now asked for
`dtype.hasobject`. That review also crashed `drain`: giving a buffer back can run Python, or let go of the
GIL, and a `close` in that moment took away the calls that `drain` had yet to settle.

## Engines' keys

We had trusted vLLM's own fingerprint for its file tier, which leaves out the KV layout. The key now
covers every field of vLLM's offloading config but a listed few, so a new field costs hits and not
answers. SGLang has no such object, so there the list is of what is covered. Its "all ranks hold the
same pages" speaks of the target model only, and we had applied it to a draft model's heads.
