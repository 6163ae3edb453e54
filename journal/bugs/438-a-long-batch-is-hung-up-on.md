# Bug 438: the owner hung up on one long batch

**Found by** a check of the clients.

**How it showed.** With 130 clients, one `put_many` of 100,000 values lost its connection.

**Cause.** A batch took a mailbox for each 1,024 keys, up to 2,048, but only 64 are sure to be covered.

**Fix.** A call takes a further mailbox only while at most half of those 64 are in use.

**Test.** `test_one_long_batch_is_not_hung_up_on`.

**Cost.** A client with over 32 calls in flight sends each batch a window at a time. Other ways to pass 64 were [bug 611](611-few-calls-are-hung-up-on.md).
