# Bug 430: restores during a cut crashed the reader's owner

**Found by** a check of the clients.

**How it showed.** A worker restored chains of 1,024 keys with a timeout of 7 ms. One second after its host was cut off from the holders, or they were
paused, its owner aborted at a failed `epoll_ctl`.

**Cause.** A link that came back unfinished was lent again, and each loan left its asks in the outbox. At 8 MiB the link was closed, though it was lent.
Two other places that close a link made an exception for that, and this one did not. Its return then used a socket that was gone.

**Fix.** `Link::close` itself puts the close off while the link is lent, and the two exceptions are gone. A link whose socket has refused frames is not lent, or one
that was lent without a pause would never be closed. An exception in the third place also ends the crash, but leaves the outbox without a bound.

**Tests.** The fault scenario `hasty-chains`, in which the owner of 77d5f522 aborts at the first cut, and
`LentLinksTest.KeepTheirSocketsUntilTheyAreBackWhateverHappens`.

**Cost.** While a link is backed up, reads take another, or go through the pool.
