# A copy that is good on every processor

**The problem.** `restore_into` copied with non-temporal stores, which were [chosen on AMD](streaming-restores.md#the-copy).
On an Intel Xeon, `poolkv-bench remote --only overlap` was then seen to copy 32 MiB in 12.1 ms with them, and in 1.5 ms without.

**Measured.** One thread copies 32 MiB in chunks of 256 KiB, between memory that is in no cache. The target is at the start of a
page, as an engine's buffer is, or 16 bytes further, as a large `malloc` is. The medians of nine, in ms:

| | AMD EPYC, aligned | 16 bytes further | Xeon (Emerald Rapids), aligned | 16 bytes further |
|---|---|---|---|---|
| `memcpy` | 3.1–3.2 | 11.5–13.0 | **4.6–5.0** | **4.7–5.0** |
| A loop of ordinary stores | 2.6 | 2.4–2.7 | 5.3–5.4 | 5.3–5.6 |
| Non-temporal stores, as they were | 2.1–2.2 | 3.3–3.4 | 3.5–3.7 | 3.9–4.8 |
| The same, with each line loaded before any of it is stored | **1.7** | **2.0** | 3.5–3.6 | 3.4–3.6 |

A range covers two or three runs. e1b043a selects the real client's copy by `TRIAL_COPY`.

**Wrong guesses.**

- That the 12.1 ms would show on any Xeon. On ours the four threads took 1.4 to 3.6 ms with those stores, in seven runs on a busy
  machine, and 1.7 to 4.2 with `memcpy`. We do not know the cause. The replay's buffers are aligned and showed no difference, which points
  at the alignment. But stores that bypass the cache would also suffer alone from memory that is far or busy.
- That one plain loop would do everywhere. Alone, it was at most 1.6 times as slow as the best. But on `chat` it cost the workers 1.46 cores against 1.27 on
  AMD, which is 3% of everything, and on the Xeon it was the slowest, at 0.97 to 1.09 cores against `memcpy`'s 0.94 to 1.03. Prefetching helped it only
  where the target was cached.

**The choice.** Each maker's cores get the way that has never been seen to fail on them: non-temporal stores on AMD, and `memcpy` on
all others. On our Xeon that costs the workers 0.06 of a core on `chat`, or 2% of everything, in three runs side by side. On AMD, loading
the line first took the copy alone from 2.0–2.4 ms to 1.5–1.6, and `restore_into` of 32 remote MiB from 4.3–4.5 to 3.7–4.0. Those are separate
runs, and the later ones also have [the window](window.md).
