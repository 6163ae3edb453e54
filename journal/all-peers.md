# Which peer is the best at the other loads?

**The problem.** All three peers had run only on `chat` and the two fast replays. On the other five cases we compared with memcached alone, and took it to be the best.

These are three rounds of `bench/main_job.py` at 1247d19c, on a VM with 32 AMD EPYC cores, in a network namespace with reno. No answer was wrong, and poolkv refused no save.

| Case | A restore's p99, ms: poolkv | memcached | Valkey | Mooncake | poolkv's, of the best peer's |
|---|---|---|---|---|---|
| `agents` | 11.2, 10.3, 9.7 | 22.6, 21.2, 21.3 | 25.1, 22.6, 24.1 | 57, 51, 70 | 0.50, 0.49, 0.46 |
| `conversations` | 12.7, 11.9, 12.2 | 30.9, 27.2, 28.5 | 35.5, 34.7, 66.2 | over 7,000 | 0.41, 0.44, 0.43 |
| `chat-knee` | 8.7, 7.4, 8.6 | 23.3, 22.3, 20.9 | 30.3, 36.0, 36.6 | over 600 | 0.37, 0.33, 0.41 |
| `agents-knee` | 26.3, 26.9, 25.0 | 119, 127, 145 | 140, 129, 139 | over 600 | 0.22, 0.21, 0.18 |
| `conversations-knee` | 14.2, 14.5, 12.7 | 29.0, 34.2, 29.9 | 43.9, 37.4, 37.9 | over 6,000 | 0.49, 0.42, 0.42 |

| Case | Hits, of an ideal LRU's: poolkv | memcached | GB a core-second: poolkv | memcached | Valkey |
|---|---|---|---|---|---|
| `agents` | 1.025, 1.018, 1.027 | 0.907, 0.891, 0.896 | 0.376, 0.392, 0.429 | 0.667, 0.666, 0.720 | 0.741, 0.759, 0.750 |
| `conversations` | 1.035, 1.068, 1.022 | 0.990, 1.009, 0.985 | 0.124, 0.142, 0.127 | 0.168, 0.212, 0.188 | 0.082, 0.102, 0.069 |
| `chat-knee` | 0.996, 0.997, 0.996 | 0.985, 0.985, 0.985 | 0.698, 0.780, 0.727 | 0.770, 0.861, 0.877 | 0.354, 0.357, 0.338 |
| `agents-knee` | 1.019, 1.001, 1.002 | 0.968, 0.972, 0.969 | 0.625, 0.679, 0.678 | 0.658, 0.695, 0.588 | 0.336, 0.354, 0.350 |
| `conversations-knee` | 1.139, 1.126, 1.121 | 1.051, 1.030, 1.042 | 0.130, 0.137, 0.143 | 0.167, 0.152, 0.162 | 0.076, 0.081, 0.079 |

**memcached had the lowest p99 of the peers in 14 runs of 15**, and Valkey was 4% ahead in the other. So later comparisons may leave the others out. Mooncake kept up only on `agents`.
The VM's host took at most 5.3 s from a run of poolkv or memcached, and 39 s from Valkey's slowest on the conversations.
