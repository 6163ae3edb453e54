# Copies to and from a GPU

The connector's first path for a GPU copied layer by layer through pageable memory, and made a stream for each batch.
A prefix of 8,192 tokens of an 8B model is 1 GiB in 256 values of 32 layers, so that was 8,192 blocking copies, each with
an upload of its own and a kernel. PCIe 5 moves 1 GiB in about 20 ms, which leaves 2 µs for each.

We had no GPU. So the options below that lost have reasons, and only the host's share has numbers.

## One scatter

vLLM keeps all layers in one allocation, but their order, gaps and widths depend on the layout and the model.

| Option | |
|---|---|
| A copy for each page of each layer, with no buffer on the device | 16,384 copies of 64 KiB for that prefix. |
| A kernel of our own, in Triton or CUDA | It could not run on the CPU, so nothing would have tested it. |
| One strided tensor of layers and pages | Only for layers of one width at even distances. PyTorch also cuts a kernel in pieces once a stride spans 2 GiB. |
| **The allocation as a table of rows, and an index of rows** | Chosen. A row is the greatest common divisor of all offsets, strides and widths, which is usually a page. One `index_put_` then serves every layout. |

## Threads, and not a pipeline

One thread could fill a ring of buffers and poll their events. It would copy from the pool at one core's rate, a fraction
of the link's. Instead a load's batches go to the threads that were already there, and each waits for its own batch. No
buffer or lease then outlives a call, and the overlap comes from the other threads. They share one stream and one buffer on the
device for each direction, since a buffer for each thread would take 768 MiB that vLLM has not left us.

A cache on the CPU gains too. On a busy machine, alternately and seven times each, 256 MiB took 42 ms to load from another owner
in batches one after another, and 28 ms side by side. A save went from 112 to 59 ms. A lone value of 4 MiB took about 1 ms
longer through the two threads than in a direct call.

## The size of a batch

Python runs one thread at a time, so its time for a prefix bounds the rate. We measured that by loading the 256 values with
pages of 8 bytes, on 8 threads of a machine with a load average of about 70. These are the medians of 15 loads, in three runs.

| As many values as in | Staged, ms | Direct, ms |
|---|---|---|
| 16 MiB | 10, 24, 36 | 13, 14, 24 |
| 32 MiB | 9, 13, 16 | 7, 12, 17 |
| 64 MiB | 4, 6, 13 | 8, 12, 14 |

We had guessed 16 MiB, which can use up the 25 ms that 80% of the link's rate allows, before CUDA's own calls. But nothing
crosses to the device until the first batches have been read, and with 64 MiB those are half of the prefix. So loads take 32 MiB. Saves
keep their 64, because the pool takes each batch for a chain.

## A long step

A save's timeout ran from the launch of its step, so that saves which queued behind a silent store would end together. On a
GPU the launch returns at once, and a step of over 2 s used up the whole timeout. Starting each save's clock when a thread takes it
would cure that, but a frozen owner would then hold pages for one timeout after another. Now one thread waits for the steps, in order, and a
save is dropped only if it finds no thread within a timeout of its step's end. Loads wait there too, so the code that moves bytes
knows nothing of steps. The price is that a load's first batches are not fetched during the step that ordered it.

## Telling of mappings

| Option | |
|---|---|
| Callbacks on mapping and unmapping | They would run on the client's thread, or on whichever releases the last view. Registering takes seconds, and in Python a callback needs the GIL, which the thread that closes the client holds while it joins. |
| A queue of events | It grows for a watcher that is slow. |
| **A watch that compares what it has told with what is there** | Chosen. It shares the ownership of each mapping, so the addresses stay until it has told of their removal. |

We first registered only on that watch's thread. On reading vLLM's start we saw that this would run during the capture of
CUDA graphs, which a registration on any thread can spoil. The pool that is there at the start is now registered before that.

## The stand-in

PyTorch's streams and events for the CPU do nothing, so the old test of this path could not miss a wait. The stand-in takes over
PyTorch's dispatch, and so runs the very code that a GPU would. We took out one thing at a time:

| Taken out | Tests that failed |
|---|---|
| The wait for the step | 23 of 30 |
| The wait for the stream | 15 of the 17 that stage, and the one direct test that we ran |
| The lock that keeps a batch's operations together | 20 of 30 |
| A pinned buffer for each thread | 12 of 30 |
| The wait for all of a transfer's batches | 17 of 30 |
| Starting the clock after the step | 2 of 30 |
| Dropping the pages that vLLM already has | 5 of 30 |

We also once forced real CPU servers through the stand-in, with their Llama, draft, hybrid and pipelined models. They gave the
same tokens. `make bench-gpu` on the CPU found every byte right, with loads at 8 to 14% of one `memcpy`'s rate for a prefix of 16 MiB, on
a busy machine. There the "device's" copy and scatter are two more copies by the CPU, so that says nothing of the aim of 80%.

## Metrics

Inside a `MultiConnector`, vLLM's front end finds a connector's statistics only by a name in its own registry, and raises
otherwise. Importing the connector therefore registers it.
