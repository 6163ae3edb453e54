# Bug 916: SGLang logged nothing for `differences`

**Found by** trying the product as a new user. Another CPU binding gave no hits, and no clue.

**The cause.** SGLang's facts were hashed where they were gathered, and only vLLM's plugin had the code that logs them.

**The fix.** `differences.py` writes the lines that it reads, for both engines. SGLang logs its facts whenever it names its weights, and each pool's format as that is registered. Its keys are computed as before. Variables named as secrets, passwords or access keys are no longer among the facts, as with vLLM, since they would now be logged.

**The test.** `test_two_servers_logs_say_what_keeps_them_apart`.
