# Sealed data links

**The problem.** Our figures were taken over loopback, in the clear. Between machines values are encrypted by default, and there we lost to memcached: a restore's p99 was 22.2, 75.8 and 12.6 ms on `chat`, `agents-fast` and `conversations-fast`, against its 17.8, 36.0 and 8.1.
OpenSSL's AES-GCM cost more than all the rest of a transfer. And a link in TLS cannot be lent, so every read came through the pool, which was also [bug 904](bugs/904-a-host-full-of-pins-reads-nothing.md).

**The choice.** Leave TLS after its handshake, seal with AEGIS-128X4, and lend those links. [The folder's README](../src/transfer/seal/README.md) has the protocol.

"Zen 3" is a VM with 32 EPYC cores without AVX-512. **Everything here is over loopback. Nothing was measured between two machines.**

## The roofline

From a trial, in µs for 256 KiB. Records of 16 to 256 KiB differ little.

| Sealing, in the cache | Zen 5 | Zen 3 |
|---|---|---|
| AES-GCM, OpenSSL 3.0 | 67 | 63 |
| AES-GCM, intel-ipsec-mb 1.3 | 16 | 63 |
| AES-GCM, OpenSSL 4.0, AWS-LC, isa-l_crypto | 16 to 17 | |
| AEGIS-128L, libsodium 1.0.22 | 16 | |
| **AEGIS-128X4, libaegis** | 3.3, or 17 without VAES | 8.7 |

| Cold blocks: the sender's + the receiver's | Zen 5 | Zen 3 |
|---|---|---|
| Plain | 32 + 38 | 20 + 57 |
| TLS | 223 + 163 | 216 + 189 |
| AES-GCM with VAES, by `send` | 71 + 55 | |
| AEGIS, by `send` | 56 + 40 | 62 + 63 |
| AEGIS, by the spool | 58 + 50 | 58 + 72 |
| Stored sealed | 26 + 45 | 18 + 71 |

So a sealed transfer costs about 1.6 times a plain one. On a plain link the sender never touches the bytes.

## What each step gains

Zen 3, three runs each, in turns. No answer was wrong, and hits were at least 0.996 of an ideal LRU's. 53% of `chat`'s were local, and 24% of the agents'.

| | `chat`: restore p99, ms | GB a core-second | `agents-fast`: restore p99 | GB a core-second |
|---|---|---|---|---|
| Plain | 6.7, 6.8, 6.3 | 0.773, 0.785, 0.845 | 13.2, 13.1, 13.3 | 0.487, 0.498, 0.501 |
| TLS, in the trial, on another VM | 21.8 | 0.37 | 61 | 0.20 |
| Sealed and lent, by `send` | 11.2, 11.2, 10.1 | 0.586, 0.583, 0.630 | 25.0 (4 s stolen), 22.9, 22.1 | 0.343, 0.341, 0.349 |
| **And the spool** | 9.6, 9.2, 8.5 | 0.651, 0.635, 0.692 | 18.8, 19.3, 17.9 | 0.408, 0.397, 0.406 |
| And a cork between chunks; two runs | 9.2, 9.5 | 0.653, 0.638 | 18.9, 18.8 | 0.406, 0.417 |

Sealing and lending were not measured apart.

**The spool** takes a sixth from the p99, and adds 10 and 18% to the bytes for a core, though the small program above says that it gains nothing. We believe that `send` costs more in a busy machine since the kernel clears fresh pages for it, as Debian's does too.
The trial made 64 MiB at the start. Now it grows by its misses, on the timer's thread, so an owner that sends little pays nothing. A link holds a quarter of it at most, or a stopped worker would keep it all.
A chunk's header goes by a call of its own. Inside the slot it would save that call, but a slot that is used again after an early `Done` would then break the link.
**The cork** gains nothing, and was left out.

## The bottleneck now

In a profile of `chat`, sealing takes 7% of the busy time and opening 3%. Wake-ups take 11%, as much as both. On the agents the cipher's share is 11%.

A small program on Zen 3 seals a cold chunk into the spool in **18.5 µs, where a bare copy takes 14.6** and the cipher alone 9.2. So the sender is bound by memory.
Without the prefetch it takes 21.0, with cached stores 23.4, and in steps of 2 or 4 KiB 21.2 and 25.7. Other distances and hints of the prefetch, and wider stores, are within 1 µs.

| Three runs each, in turns | `chat`: restore p99, ms | GB a core-second | `agents-fast`: restore p99 | GB a core-second |
|---|---|---|---|---|
| As it is | 9.5, 9.0, 8.8 | 0.604, 0.641, 0.612 | 18.5, 18.8, 17.2 | 0.383, 0.387, 0.398 |
| A worker sleeps for up to three chunks | 8.4, 8.5, 9.8 | 0.652, 0.647, 0.597 | 18.7, 19.1, 19.6 | 0.391, 0.401, 0.376 |
| 1.6 times as many streams | 9.1, 8.4, 8.9 | 0.608, 0.604, 0.592 | 17.6, 18.8, 20.4 | 0.388, 0.372, 0.355 |
| Senders preempt when they are woken | 8.9, 8.6, 8.9 | 0.636, 0.649, 0.628 | 18.0, 17.2, 17.2 | 0.395, 0.397, 0.390 |

**None was kept**, since none leaves the range of equal runs. The last may gain 3%, at the cost of the engines' threads.
We had guessed that a worker now sleeps for each chunk, since its sender is no faster than it. It does not: the first of these left the count of context switches as it was.

Sealed links have 1.4 times the p99 of plain ones, which is about the ratio of their work. A slow restore's threads [often run one after another](waiting-for-cores.md), so on one machine the sender's share adds to the wait.
Between machines it could overlap.

**The aims are missed.** Bytes for a core are 0.80 to 0.84 of plain links', and not 0.85. The p99 is about 0.54 of what memcached had [on another VM](encrypted-figures.md), and not 0.5.
The conversations and the case of 32 hosts were not measured with the spool.
Not tried: a chunk's buffer for each core, and not for each thread. With many hosts each thread runs seldom, so its buffer is probably in no cache.

## Where it differs from the trial

| The trial | Now | Why |
|---|---|---|
| Owners opened chunks in the pool, as they came, and were to zero them after a failure | Everybody opens a whole chunk in a buffer, and then copies it | Zeroing has to be right at every way out of a pull, and a forger can keep a CRC. Now there is nothing to clean up. |
| Each request was sealed by itself, after it had been framed | The stream of requests goes in records | One tag serves a batch, and no new request can be left unsealed. Mirrors' links got both directions for nothing. |
| A tag in each reply's header, and a nonce from a count of the outbox's frames | The tag follows its chunk, and one class signs and seals | Headers are the same on all links, and the nonce is the signer's own count. |
| A request of its own for a loan's asks | A field of `Ask` | |
| All six variants of the library | One | The others are never called. |

## Designs not chosen

- **Values stored sealed** come nearest to plain. But the second holder loses its views, equal ciphertext shows an eavesdropper who shares a prompt, and a plain holder would seal again under a used nonce. Return to this with RDMA.
- **Kernel TLS**, which we only read about, needs a module, has records of 16 KiB and no AEGIS, and gives a borrower plaintext that is not its own.
- **A faster AES-GCM** is no faster on Zen 3, and the client would have to load another library.
- In the trial these gave nothing: sealed control links, chunks of 64 or 128 KiB, steps of 4 KiB, cached stores to the spool, and AEGIS-128X2.

AEGIS is not FIPS-approved, so `--data-cipher=tls` stays.

## The library

libaegis is MIT-licensed C, and picks its code at run time. Its code for Arm has not been run. Neither Debian 12 nor conda-forge has it. Its author publishes the sources in a crate and in PyPI's `pyaegis`.
Every build already has Python and none has cargo, so pip fetches that, by version and hash. pip runs the package's `setup.py` to read its metadata, after it has checked the hash.
