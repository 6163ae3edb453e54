# A call with 200,000 keys overran its timeout

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** With a stopped owner and a timeout of 0.1 s, Python's batch calls took 0.47 to 0.65 s.

**Cause.** Most of that went into making an exception for each key.

**Fix.** Neighbours that fail alike share one. The same calls took 0.16 to 0.28 s on the same busy machine. What is left is the
reading of the arguments and one result for each key, which a call owes whatever its timeout.

**Test.** `test_the_keys_that_a_timeout_leaves_over_cost_no_exception_each`.

**Cost.** An exception in a list of results may be the same object as its neighbour.
