# Bug 26, in vLLM: weights that were written with no call poisoned other servers

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** A thread wrote to one server's weights. Until its next audit it saved blocks under the old name, and a second server gave wrong tokens.

**The cause.** The weights were checked before a step, and its blocks were saved on the strength of that.

**The fix.** Saves of the connector and of the tier wait in a `Quarantine`. One leaves when its step has ended and a check that began later has found the same
weights, and adapters, on every rank. A check that finds a change drops them all. There is also a check before any call that may change the weights, so that
an update costs only the steps that are under way. Engines that divide experts make the check together, where vLLM has them compare their queues, and keep
stepping until they have. An engine in its caller's process checks after its last request, since it may never step again.

On a GPU a save's deadline used to run during the forward pass. It now starts after the check, which waits for the device. That has not run on a GPU.

**Writes that are undone** between two checks leave the same bytes, so they are [counted](#counting-every-write-that-torch-makes). What torch cannot count is
[beyond any fix](#what-no-fix-can-reach), and is listed under what is assumed.

**The tests.** `test_nothing_is_saved_after_a_write_that_comes_with_no_call` is in tests/integrations/serving/test_unproven_blocks.py for real servers,
in test_vllm_unproven.py for each rank, and in test_vllm.py for the tier. serving/test_experts.py ends with a write to another engine's experts. They fail
at 3b8f549. `test_nothing_is_saved_after_a_write_that_is_undone_before_the_next_check` fails at 4dea12d.

**The cost.** A save holds its pages until a check, which on a busy engine comes every 20 times its own length, or sooner if pages run short. These are
medians of 20 prompts of 1,100 tokens, with the tests' tiny model on a crowded machine, so only the second row is beyond the noise. A check reads all the
weights, so that row grows with the model.

| ms | 3b8f549 | Now |
|---|---|---|
| A cold request | 131 | 144 |
| From its reply until its blocks are in the pool | 0 | 11 |
| A request that restores from the pool | 30 | 30 |
| One that hits vLLM's own cache | 26 | 23 |
| 24 cold requests, four at a time (median of 3) | 1,923 | 1,997 |

## Three holes in the first fix

- A check found that an adapter had been written, and forgot vLLM's cached pages, but not those of running requests. If the adapter was read from its files
  again in the same step, it had its old name back, and they went on saving. They now become private at once.
- Before a call the weights were checked, but not the adapters. So a reload, or a reset that failed, hid a write, and later blocks were computed from its pages and saved.
- Engines that divide experts meet only in a server's loop. In their callers' processes no save would ever have left the quarantine, and an engine that ran
  out of pages would have waited for them for ever. That was found by reading, and such engines are now refused.

The first two gave another engine wrong blocks in `test_a_request_that_ran_on_a_written_adapter_saves_nothing_after_its_reload` and
`test_blocks_of_a_written_adapter_are_not_extended_after_a_reload`. The cost is a checksum of the adapters before a call or a reset that follows a step.

## Two more, in the second

Each let a call undo a write before any check had seen it, so that its pages stayed in vLLM's cache and later blocks were computed from them.

- A reset that failed stood in for the check before the next call, but had itself checked the weights only if saves were waiting. A reset and a call now share one
  check. The test is `test_blocks_of_a_write_that_a_call_then_undoes_are_not_extended`.
- A request that was aborted before its adapter had been named made the connector forget all adapters' names unchecked. It now checks them. The test is
  `test_blocks_of_a_written_adapter_are_not_extended_after_a_reload`.

Both gave a wrong block without their fixes. The cost is a checksum at a reset that follows a step, and one of the adapters after such an abort.

## What else could see a write

Each was tried on the CPU, with torch 2.13 and vLLM's kernels.

| | Sees | Fails |
|---|---|---|
| torch's version counters | `add_` or `copy_` on a parameter, `load_state_dict`, and writes to a `state_dict` | The count stays as it was after a write through `.data`, as vLLM's own loaders make. |
| A copy-on-write mark on each storage | Writes through `.data` too | vLLM's `rms_norm` clears the mark by reading, so every step looks like a write. |
| `mprotect` | Any write by this process, which dies of it | Another process wrote to the same memory unhindered. It does not cover a device's memory, and would forbid the updates in a pause too. |

The counters are kept, in both engines: a check that finds new writes, and no call to explain them, treats the weights as changed. That narrows the bug and does
not end it. `test_nothing_is_saved_after_an_undone_write_that_torch_has_counted` fails without it. The cost is that a model which writes to a parameter in its
forward pass, even the same bytes, would share nothing, and an engine that divides experts would stop. None of the tests' models does so; no GPU has run it.

## Counting every write that torch makes

The counters had five gaps, all closed in `_writes.py`, and each has its cases in `test_writes.py`.

| Gap | Now |
|---|---|
| `.data` gives a tensor with a counter of its own | For watched memory it gives `detach()`, which shares the counter |
| `p.data = other` counts nothing | It counts, unless `other` is the same memory in the same shape |
| A tensor of inference mode has no counter, and assigning one to `.data` stops a parameter's | Each is exchanged for an ordinary tensor on the same memory |
| `layer.weight = other`, and back | torch's registration hooks count it on the layer |
| Buffers were not counted | All that the digest covers is |

Where to put `.data` took four tries:

| Option | Result |
|---|---|
| A property on `Parameter`, for marked parameters | By reading: it misses TorchAO's parameters, which are of no subclass of `Parameter`, and buffers, and `state_dict()[name].data`. |
| A property on `Tensor`, for marked *storages* | It counts those. But `torch.compile(fullgraph=True)` failed for a parameter with its own `__torch_function__`, as all of vLLM's have, since dynamo passes on `Tensor.data.__get__`. |
| A descriptor that gives torch's own when it is read from the class | It compiles. But in inference mode `detach()` of a wrapper of tensors raised. |
| **The same, which leaves inference mode to detach** | Chosen. It passes on torch 2.13 and 2.14. |

Memory that is not watched keeps its `.data`, since a trainer in the same process may use that to hide a write from autograd.
Nothing of this has run on a GPU.

## What no fix can reach

Take two runs. In one, nobody writes. In the other, something writes to the weights after a check, a step computes blocks, and the old bytes
are back before the next check. If the write goes through a bare pointer, an alias with a counter of its own or another process, no code of ours or of
torch's that knows the parameter runs. So every byte and every count that any check reads is the same in both runs, however often it checks, since both writes can
fall within one step. Whatever saves the blocks of the first run saves those of the second. The blocks themselves differ, but to know which are right would take a
second computation of every block, from a copy of the weights that nobody else can reach. That doubles the engine's work, which a cache is there to save.
