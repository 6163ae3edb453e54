# Copies to and from a GPU

The connector's first path for a GPU (4dea12d) copied layer by layer through pageable memory, and made a stream for each batch.
A prefix of 8,192 tokens of an 8B model is 1 GiB in 256 values of 32 layers, so that was 8,192 blocking copies, each with
a kernel. PCIe 5 moves 1 GiB in about 20 ms, which leaves 2 µs for each.

The present path is 27b9de7's staged one. **No GPU could be had, so the options that lost have reasons, and no numbers.**

## One scatter

vLLM keeps all layers in one allocation, but their order, gaps and widths depend on the layout and the model.

| Option | |
|---|---|
| A copy for each page of each layer, with no buffer on the device | 16,384 copies of 64 KiB for that prefix. |
| A kernel of our own, in Triton or CUDA | It could not run on the CPU, so nothing would have tested it. |
| One strided tensor of layers and pages | Only for layers of one width at even distances. |
| **The allocation as a table of rows, and an index of rows** | A row is the greatest common divisor of all offsets, strides and widths, which is usually a page. One `index_put_` then serves every layout. |

## Staged, and not direct

27b9de7 could also register the pool with the device, and copy from views. That was left out. Workers now map the pool read-only, a slot is private
pages, and a cold block from another host goes straight into the caller's buffer, never into this host's pool. So only local hits would gain. Their
staging copy is also the pass that verifies them. The price is that the host must copy at the link's rate: 80% of PCIe 5 is over 5 GB/s
on each of 8 threads. If `make bench-gpu` misses its aim, look there first.

## Threads, and not a pipeline

One thread could fill a ring of buffers and poll their events, but only at one core's rate. Instead each thread waits for its own batch, and the overlap comes
from the others. They share one stream and one buffer on the device for each direction, since a buffer for each thread would take 768 MiB that vLLM has not left us.

27b9de7 queued all of a transfer's batches at once. A hit of one chunk would then have waited behind all 280 batches of a prefix of 9 GB, where 4dea12d gave each request a
thread. Now a transfer has at most one batch for each thread in the queue, and adds the next as one ends.

Its batch sizes are kept. With 16 MiB, Python alone took 10 to 36 ms for that prefix on a busy machine, with 32 MiB 9 to 16, and with 64 MiB 4 to 13. But nothing crosses to
the device until the first batches have been read. So loads take 32 MiB. Saves keep 64, because the pool takes each batch for a chain.

## A long step

A save's timeout ran from when it was ordered, and a step of over 2 s on the device would have used it up. Now one thread waits for the steps, in order, and a
save is dropped only if it finds no thread within a timeout of that. The code that moves bytes knows nothing of steps.
