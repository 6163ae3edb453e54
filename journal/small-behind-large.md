# Keeping a small restore ahead of large ones

**The problem.** A small get can wait behind large ones in four places: a connection, a thread, a
core, and the network's queue.

- **Connections and threads.** Each urgency has its own connections, and small reads, large reads and
  background work each have their own threads. Chunks of several urgencies on one connection were not
  built: the bytes that are already in its socket, up to 4 MiB, would stay ahead.
- **Cores.** Short time slices help a little: see [waiting-for-sockets.md](waiting-for-sockets.md).
- **The network.** Small reads and the masters' links use the first band of the host's queues, and
  carry DSCP AF41 for the switches.

**Measured** with `poolkv-bench remote --only crowd` on a loopback limited to 5 Gbit/s, where 256 KiB
take 420 µs. The machine was heavily loaded, so only the p50 means anything. In µs:

| A small get behind | nothing | restores | saves | both |
|---|---|---|---|---|
| One queue for all packets | 343 | 21,430 | 12,943 | 22,479 |
| Bands, first try (`ab804c8`) | 415 | 4,899 | 989 | 4,833 |
| Bands | 345 | 1,010 | 1,010 | 973 |

The first try had two faults. An accepted socket does not inherit its listener's band, so the masters'
answers stood behind the large reads. And saves had the last band, where they starved: some took
2.8 s, and their sources were taken for silent. There are now two classes, urgent and the rest.

**Not solved:** a full link that ignores priorities. TCP fills its queue, and the lookup and the bytes
each wait through it. That needs the receiver to ration the bulk bytes under way, without letting a
stopped or relaying source hold the ration.

```sh
unshare -n sh -c 'ip link set lo up txqueuelen 1000
  tc qdisc add dev lo root handle 1: tbf rate 5gbit burst 256k limit 8m
  tc qdisc add dev lo parent 1:1 pfifo_fast   # leave this out for one queue
  build/bin/poolkv-bench remote --only crowd --samples 300'
```
