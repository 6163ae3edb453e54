# Bugs 311 and 312: puts in namespaces

| Bug | What happened | The fix | Test |
|---|---|---|---|
| 311 | A worker used a namespace as soon as the upgrade was finished. A shard's leader that had yet to hear of that could not write the put in its log's format, and aborted. With one link between masters cut, one batch ended two of the three. | It commits the put's refusal instead. | `AShardRefusesANamespacesPutsUntilItHasHeardOfTheUpgrade` |
| 312 | A value that was pinned already was pinned again with `if_absent`, under a full quota. If a holder was slow to verify its copy, the refusal blamed the quota. | The refusal says that the copies are in doubt. | `AFullQuotaIsNotBlamedForAPinWhoseCopiesAreInDoubt` |
