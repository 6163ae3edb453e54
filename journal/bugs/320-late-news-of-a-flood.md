# Bug 320: late news of a flood

`test_a_flood_evicts_only_itself_through_restarts` still failed in 1 of 48 runs after
[a new leader's first plan](../quotas.md#wrong-guesses) had been mended. We suspected the heir, but 152 more restarts lost
nothing. A flood into free room did, without any fault, and the more often the quieter the cores were.

A holder hears late that its copy is saved. The flood filled the pool meanwhile: of its 128 blocks 84 were pending, and
only the calm tenant's 40 could be evicted. Now a value that a quota protects stays while more than an eighth of the pool
is pending, for up to 2 s. The test is `AProtectedValueDoesNotGoForCopiesThatAreNotKnownToBeSaved`.
Four writers that had cost the calm tenant 41 of its 51 values, in pools of 32 MiB, now cost it none.

Our first guess was a late plan, which replaces the owner's own count and lacks what was saved since it was made. So an
owner now takes a namespace to have at least what its own pool holds. With that alone the process test passed 48 times,
yet repeated floods still evicted calm values. We kept it, since `APlanFromBeforeAFloodDoesNotHideIt` needs it.
