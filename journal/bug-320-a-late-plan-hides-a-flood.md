# Bug 320: a late plan hides a flood

`test_a_flood_evicts_only_itself_through_restarts` still failed in 1 of 48 runs after
[a new leader's first plan](quotas.md#wrong-guesses) had been mended. We suspected the heir, but 152 more restarts lost
nothing. The flood before the restart did, in 2 of 41 tries on quiet cores.

An owner adds its own pool's changes to the latest plan, and forgets them when the next comes. That one lacks what was
saved after it was counted. Plans of 0 and 3 MiB came while the flood filled the pools, so it seemed to be within its
quota, and the calm tenant's older values went.

Now an owner takes a namespace to have at least what its own pool holds of it, whatever the plan says. That is little
help in a large fleet, but there no flood fills the pools in the time that a plan takes to come. The test is
`Quotas.APlanFromBeforeAFloodDoesNotHideIt`.
