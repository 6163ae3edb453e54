# Bug K21: SGLang's scheduler waited for a clear, and a short hit could crash Mllama

**Found by** a reading of SGLang's code. Neither was seen on a whole server, which needs a GPU.

**How it showed.** With a silent store, a clear stopped the scheduler for 10 s. A hit can end among Mllama's encoder tokens, which SGLang takes only whole.

**The cause.** The clear ran in the request's handler. A backend is not told where an encoder's tokens end.

**The fix.** A thread clears, and the scheduler's loop answers once every rank's has ended. Models with cross-attention are refused at the start.

**The cost.** Mllama cannot use poolkv. With `--sleep-on-idle`, a clear's answer may come a second late.

**The tests.** `test_a_clear_does_not_wait_for_the_store_on_the_schedulers_thread` and `test_cross_attention_is_refused`.
