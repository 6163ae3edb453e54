# An older comparison

[The results](../../docs/results.md) have today's figures of the main job, with better set-ups for the peers.

Both reports were made at 832a25f, each on a virtual machine with 32 AMD EPYC cores that ran nothing else, and each
command was run once. That was before [the fixes that cost some speed](../cost-of-fixes.md). These commands made them:

```sh
make bench-vllm | grep '^|' > journal/first-comparison/bench-vllm.md
make compare COMPARE_FLAGS='--stores valkey,memcached,mooncake,poolkv,poolkv-copies --load 7 --step 1.5 --duration 10'
cp build/compare/chat.txt journal/first-comparison/compare.txt
```

[bench-vllm.md](bench-vllm.md) has the median and the range of three runs of [vLLM's own benchmark](../engine-figures.md#vllms-connector).

- The model is tiny and runs on a CPU, so the figures compare the caches' overheads. They say little of a large model on a GPU.
- The gain is in the median and the mean. The p99 belongs to prompts that nobody has cached, and its ranges with poolkv and without a shared cache overlap.
- LMCache is about as fast on poolkv as on Redis, so the gain over it comes from the connector's shorter path.

[compare.txt](compare.txt) has every run of [the comparison](../../bench/README.md#the-comparison) on `chat`: 8 hosts with 24 workers
each, over loopback, with every byte verified. Its medians are at 70% of the highest load that any peer kept up with.

- memcached serves more bytes for its CPU time than poolkv does. It and Valkey keep one copy of a value, while poolkv and Mooncake keep two.
- poolkv's writers then filled their slots in the pool itself. A commit now copies, so its saves cost more than these did.
- poolkv's readers get views of shared memory. `poolkv-copies` copies into the reader's buffers, as the peers do, and as an engine must.
- poolkv kept up with 2.3 times memcached's load, but by then with 68% of hits in place of 80%. Copying, it kept up with 1.2 times.
- The machine's host was busy: its cores waited about a tenth as long as they ran. Mooncake was near its limit, and fell far behind in one of its three runs.
- Valkey has four threads here. With one it [spends less CPU time and waits longer](../peers.md). Redis had the longer waits of the two there, and was left out.
