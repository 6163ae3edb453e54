# Renewing TLS keys

**The problem.** A link kept one AES-GCM key for its life, and OpenSSL renews none by itself. RFC 8446 allows 2^24.5 full
records under a key, which is about 390 GB: minutes on a busy data link. Beyond that the cipher's margin shrinks, and nothing
fails, so no test had shown it. Control links, links to 0.3's owners and those of `data_cipher = "tls"` all stay TLS.

| Option | |
|---|---|
| Close a link at the limit, and dial again | It costs a handshake of 1.2 ms and every transfer under way, and on a control link puts a lease at risk. Not tried. |
| `SSL_key_update`, and let OpenSSL send it | **It deadlocks.** While the message waits for room in the socket, `SSL_read` reads nothing. Two ends that both have full sockets at their renewals never read again. `KeyRenewal.BothEndsGoOnReadingWhileTheirSocketsAreFull` fails with it. |
| **The same, written to memory** | OpenSSL is done at once. The stream sends those few bytes ahead of its next record. |

The message is made just before a record, and not just after one. Its caller then still has bytes to write, so half a
KeyUpdate never lies on an idle link.

Each end renews only what it sends, and asks nothing of the other. So 0.3 needs no change: OpenSSL follows a KeyUpdate by
itself. What 0.3 sends keeps its key until that daemon is upgraded.

**After 2^14 records,** which is at most 256 MiB, and 1,400 times less than the limit. A limit near the cipher's would be
reached by no test and few fleets. This one is reached by any long run, and by the tests without a setting of their own. A
renewal is two derivations and one small record; its cost was not measured.
