# Builds that are declared equal, and the time to name one

## The problem

A key covers the bytes of the engine and of its libraries for tensors. So a patch release of einops gave no hits, and every
rollout began cold. And naming the code took a server about 8 s at its start.

## Declaring

Only the last option was built.

| Option | Verdict |
|---|---|
| Leave a package out of the keys, by name | It outlasts the operator's judgement: the next release of that package would pass too. |
| A free name for the build, in place of its digest | The same, for all the code. And the old servers would have to restart to take that name. |
| A declaration that is stored in the pool | A server that starts without its owner would get another name than its neighbours. |
| **A variable that pairs exact digests and versions** | Only the new servers need it, and it ends at the next change. |

The layers' source is hashed into the weights' digest, where no pair reaches it. A build that changes those files is the
one least likely to compute the same bytes, so we left that.

## The time

These are single runs on vLLM 0.32's CPU build, with 19,000 files and 2.1 GB in the page cache, on a busy machine.

| | Seconds |
|---|---|
| The code's digest, as it was | 6.5 |
| With strings for paths, threads only for binaries, all packages at once, and no search for imports in a file that never says `torch` | 1.3 |
| Finding patches | 1.0, and 0.6 more if Python collects garbage meanwhile |
| Finding variables | 0.2 |

The digests are the same as before. The four changes were not timed one by one. By the profile, handing small files to threads
cost the most, and `pathlib` came next. The hashing itself had never been the limit.

Remembering each function that several modules name gained nothing in finding patches. The aim of 2 s in all is missed.
