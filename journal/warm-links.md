# Warm links

**The problem.** Links between owners were opened by the first pull that needed one, and closed after ten
idle minutes. With 599 peers and two lanes for reads, a host's first 1,198 such pulls each waited for a
connection and a full TLS handshake. On a busy machine, a first pull of 256 KiB took 4.5 ms at p50 and 6.7
at p90. On a link that was open but had never carried a value, it took 0.75 and 1.2.

| Option | |
|---|---|
| Dial every owner as soon as it is known | An owner that restarts is dialled 1,198 times at once, on the thread that serves small reads. |
| Dial during the lookup | The holders are what the lookup is for. |
| Warm one lane, and lend it to the other | Half the handshakes, but a large restore would fill the link that exists to keep small reads clear of it. |
| Cheaper handshakes | [Given up](binding-links.md#the-pre-shared-key-is-gone) for safety, and the round trips would remain. |
| **Go round the fleet at a fixed pace** | Chosen, and the only one built. |

Each owner visits one peer every 150 ms, beginning with its successor, first for small reads and then for
large ones. It keeps that pace whether or not a visit needs a handshake. So when a fleet starts, each owner
is dialled once in an interval, and a newcomer is reached by the others over a whole lap. The only state is a
counter. A visit also pings a link that has been idle for a minute, which keeps it, and finds one whose other
end gave it up during a partition. The lanes for saves and repair, and stripes, are still opened on demand.

**What it costs.** We had reckoned with the 1.2 ms that a handshake takes in a loop, and so with 0.8% of a
core. One at a time, on a machine that others kept busy, it took three times as much:

| | Share of a core |
|---|---|
| Each of 40 idle owners, while its links were being opened | 3.5–3.6% |
| The same, once they were open | 0.7–1.0% |
| A transport alone, with 2,396 idle links to 599 peers | 0.17%, and 11 MiB |

So an owner of 600 is above the idle budget of 1% for its first three minutes, and at about that budget afterwards.
A slower pace would spend the same five core-seconds, and leave restores to pay for longer. Until an owner's
laps are over, a read may still have to connect, which its `connecting` phase shows.
