# Binding links to their peers

A certificate proves only a role, and a data link drops its encryption after the handshake. We had
thought that this exposed values only to somebody on the network's path. But a local user can put
itself on the path: it listens on a dead owner's port, and passes the handshake on to a live owner.
A script that did so as `nobody` read values and forged second copies. A `Store` note carried the
writer's address, so one forged note kept it in the fleet after it had given the port back.

## What was chosen

[security.md](../docs/operating/security.md) has the rules. These were the alternatives:

| Option | Why not |
|---|---|
| Always encrypt | It halves the work that a core does: see [securing-links.md](securing-links.md). |
| Only tag the frames | A relay would still read every value that passes. |
| Only check the incarnation | Whoever holds an owner's advertised address could relay to that very owner. |
| Refuse a link whose ends see different addresses | The first plan. It shuts out every owner behind NAT, and a flag to allow those would reopen the hole. Keeping such a link encrypted needs no flag. |
| Tag the values too | The source would have to read each byte, which is what `sendfile` saves. It would stop only somebody on the path, who reads the values anyway. |
| Keep TLS for the headers, with values between its records | OpenSSL would have to share the socket, and a reply could no longer be read together with the end of the chunk before it. |

The tag replaced the frames' CRC32C, and the notes lost their address and their target. A `Store` from an
owner that is not known yet waits for one extra heartbeat, which is sent at once.

Control links stay encrypted, so they need not be direct, and the fault tests' relay still works. But a
squatter could pass a dead master's calls to a live one, and the owners then kept that link and never
found the first again. Hence the check of a master's name against its address.

## What it costs

A tag takes 34 ns, and a small pull has three frames, each tagged once and checked once. The handshake has
as many round trips as before. `poolkv-bench remote --only wire --samples 300` ran six times with the
programs of 649951d and six times with those of 98512ad, in turn. The machine had 40 to 200 runnable threads for
its 32 cores, and the later programs have other changes too. So these medians, with their ranges, only rule
out a large cost.

| | Owners' CPU before, µs | After | p50 over a bare TCP copy's, before | After |
|---|---|---|---|---|
| A get of 256 KiB | 662 (560–795) | 732 (520–856) | 5.0 (4.9–6.1) | 5.6 (4.6–6.9) |
| A get of 1 MiB | 1,167 (1,135–1,349) | 1,179 (916–1,394) | 3.0 (2.6–3.2) | 2.6 (2.5–3.1) |
| A get of 8 MiB | 4,494 (3,882–5,387) | 4,508 (3,582–5,407) | 1.7 (1.4–1.9) | 1.7 (1.4–2.0) |
| A restore of 32 MiB | 16,088 (14,147–19,250) | 16,594 (14,417–17,544) | 1.3 (1.2–1.4) | 1.2 (0.9–1.4) |

## The pre-shared key is gone

Nodes of one role skipped their certificates by a secret derived from their common private key. The
table gives the CPU time of both sides together for 599 handshakes, which is one link to each other owner
of a full fleet. These are three runs with OpenSSL 3.0 on a busy machine.

| Certificates | TLS 1.3 session tickets | The derived secret |
|---|---|---|
| 0.65, 0.87, 1.08 s | 0.40, 0.44, 0.74 s | 0.19, 0.20, 0.34 s |

So it saved an owner about 0.6 s of one core for each lane in use, once, since links are kept. Only a test
that puts hundreds of owners on one machine needs that. Nor was it plainly sound: it used a signing key
as a MAC key, gave a whole group one secret for both sides of a handshake, which RFC 9257 warns of, and
had its own check of expiry. Tickets save less, and nothing on the first link between two owners, so
neither is used. ea2dc29 removed the secret.

## Owners and the masters

Binding a link to the name in its greeting was the first idea, but any owner can greet under any name,
and every owner is told the others' nonces. Making the nonce a hash of a secret gave a real proof for the
price of one field. Between owners the same would take a key pair for each run and a signature in each
handshake. That was not built, since whoever has the `owner` key can change every value anyway.

## What a second review found

The old attack, a relay on a dead owner's port to a live owner or to a master, now shows only TLS records,
and every get and put beside it succeeds. Three claims were too strong:

- The same attack works one layer down. With the workers' socket in a folder like `/tmp`, `nobody` linked
  the socket of a fleet of its own to that path while the owner was down. A running worker went back to it,
  got forged bytes, and put its next value there. A worker cannot know which user its owner should be, and
  refusing such folders would shut out a pod's shared volume. So the owner warns, and the guide has the rule.
- An order to reset the fleet carries the settings, and the masters took a digest secret from it. An operator
  could thus choose the secret that it may not learn. They now draw their own.
- Any local user can read the status from an HTTP port on loopback. That is intended, and is now said.

The check of a master's address also hid a test. A foreign master under another name was now refused for its
address, in words that the test took for the check of its fleet. The test now tries both names.
