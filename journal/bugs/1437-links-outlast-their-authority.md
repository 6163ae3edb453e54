# Bug 1437: links of a dropped authority outlasted the ten seconds

**Found by** a tester of the guards, who followed the manual's three rounds.

**How it showed.** After ten seconds, a tenth of the old key's links still worked. Those that were lent to a stopped worker stayed for 16 s.

**The cause.** The random grace alone was up to ten seconds, and began only when the files were taken. No sweep looked at a lent link, and nothing could close one.

**The fix.** The grace is up to seven seconds. Lent links are swept too, and one that lapses is shut down, which keeps its socket's number for the loan. None is lent after its lapse.

**The cost.** A node's links end within seven seconds, and not ten.

**The tests.** `Admissions.*` and `LentLinks.EndWithTheirAuthorityThoughTheWorkerKeepsThem`.
