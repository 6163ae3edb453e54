# A review of sealed links

By a reader who wrote none of [their code](sealing.md), at c17504c9. Everything ran on one machine, over loopback or in the fault tests' namespaces, built with `-O1`.

## What was found

No repeated nonce, forgery, downgrade, loss or wrong answer.

| Bug | | |
|---|---|---|
| [1110](bugs/1110-a-late-hello-outlasts-an-authority.md) | A leaked key could keep a link to a mirror after its authority was dropped. | Fixed |
| [1111](bugs/1111-an-older-worker-breaks-its-links.md) | A worker of 0.3 broke every plain link that a fleet of format 13 lent it. | Fixed |
| [1112](bugs/1112-a-full-pool-refuses-a-hot-value.md) | A host that is full of pins still reads no hot value. | Fixed |

## What was read

`transfer/seal/`, `transfer/tcp/`, the client's direct reads, the owner's `Lender`, `net/tls/stream.cc`, and libaegis's functions that these call. The cipher itself was taken on trust.

| Question | Answer |
|---|---|
| Are the keys apart? | TLS exports five, under five labels, for one connection. Each direction's records have their own, also on a link to a mirror. A loan's number comes from the owner, starts at one, and is used again only if its key was never handed out. |
| Can a nonce repeat? | Only senders count, and they cannot be copied. Records and chunks are kept until the socket has them. A chunk's number rises through all loans of its link, and that is checked. Workers seal nothing, so a fork changes nothing. |
| A slot that is reused early? | libaegis writes only ciphertext to its target, also for a last short block. A slot is freed only once its receiver awaits nothing of it, or the link has closed. |
| A downgrade? | The ALPN offers and the wish to encrypt are inside the handshake and TLS. A loan whose number the format cannot carry is not made. |
| Can a worker spoil a later read? | It names the frame at which its owner goes on. But the owner counts the asks, and a chunk's tag covers its ask and its place, under a key that the worker lacks. |
| Truncation? | An ask ends only with all its bytes, and a record counts only whole. |
| Unverified bytes? | They exist only in the chunk's own buffer. A read that fails may leave *verified* chunks behind, as the manual says. |
| TLS renewal? | It happens only between records, and no record passes the KeyUpdate. |

Three limits are by design.

- Reply headers are in the clear, so the path sees each value's size, refusals and the source's backlog. Sizes of records show how many keys a request has.
- A changed chunk that nobody awaits is skipped unopened, so it does not close its link. One that is cut short and never continued ends by the timeouts.
- A sealed link keeps its keys for its life. Whoever reads an owner's memory can open what its open links have carried.

## What was run

| Test | Result |
|---|---|
| `test_spoiled_links_give_no_wrong_answer`: relays flip, replay, swap, cut, splice, stall and end one in a hundred stretches, in each direction, under nine threads | About 100 changes and 13,000 to 23,000 reads a run. None was wrong, stale or lost. About 1,200 that had 2 ms failed, and left only true bytes. In four runs that counted them, 279 of 281 changed links had ended; the other two were not traced. With `check-seals` off, the test fails. |
| The same through an upgrade from 0.3, a rollback, and a second upgrade that is finished | No wrong answer, and no plaintext on the wire |
| `test_a_full_spool_outlasts_processes_that_stop_or_die_amid_loans`, on a host whose pool is a sixth of what it reads | No wrong byte. After workers were killed and stopped, seven eighths of the spool served one read without a miss. |
| The loans that a real worker received, by `strace` | 101 loans had 101 keys. Beside its own, each has only the headers' key. |
| The fault scenarios `network` and `direct-reads`, sealed, and `plain-upgrade`, once each | Every promise held. |
| `readelf` and `nm`, against 0.3 | The Python module and `libpoolkv.so` need the same libraries. Neither exports anything of libaegis or the transport. The library has two more overloads of its public calls, and the module two more weak symbols of `std::map`; the public headers were the same before sealing. |

Not run: the fuzzers, the sanitizers, Arm, and two machines.

## The tests that had been changed

When the tests' links became sealed, two checks were lost unnoticed. A third went with the receipts.

| Lost | Restored by |
|---|---|
| `test_an_owner_that_cannot_send_from_a_page_reads_it_itself` no longer called `sendfile` at all, as `strace` showed. | It runs on plain links again, and on sealed ones once the spool has slots. |
| No test had a loan between releases, since neither TLS nor an unfinished upgrade lends. | `test_loans_across_releases.py`, which found bug 1111, and the scenario `plain-upgrade` |
| The expected failure of `test_a_host_with_a_bad_disk_powers_off` ended it before it checked the values. | It checks them first. They last. |

Most fault scenarios now have plain links only with `--links plain`. The rest of the changes for sealed links, and the two tests that now begin without mirrors, are as strict as before.

**The removal of receipts** opens no loss that reading showed. A closed disk still counts only under a lease, since `knows_every_fence` asks for one, and on a current record. An heir's word before it has the record is safe again, since such an heir cannot go.
The deleted tests were of receipts. The simulator is no longer required to catch `read-back-for-others`, but a unit test is. **The fix of bug 1040** only added tests.
