# Bug 920: one slow link failed other hosts' saves

**Found by** a test under load.

**How it showed.** With one of eight hosts at 100 Mbit/s, the others lost 9 to 18% of their saves, whose p99 went from 16 ms to 2 s.

**The causes.** The note that ends a run of copies told of room but not of the backlog, so each stored block made its writer forget that the
target was slow. Mending that alone left 1.4%. A slow owner is tried again every ten seconds, when it has the most room, and a put kept any
target that was still pulling, since the full link might be the writer's own.

**The fix.** The note has the backlog. And a put asks one more owner if its target is known to be slow, or if its writer's own link could have
sent everything that is under way five times over. The second rule needs no word from the target, whose backlog is unknown while a single host
writes to it. When every link is full the writer's backlog is long too, so no put is sent twice.

| One run each, on two cores | Blocks not saved | Saves' p99 |
|---|---|---|
| 100 Mbit/s, before | 17.6% | 1,978 ms |
| After | none of 4,900 | 228 ms |
| 10 Mbit/s, after | none of 3,500 | 165 ms |

The saves that try the slow owner again still wait 150 ms.

**The tests.** `test_a_slow_link_fails_no_save_of_other_hosts`; `Tricklers.*`, which catches `pass-tricklers`.
