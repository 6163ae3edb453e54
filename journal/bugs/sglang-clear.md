# SGLang's call to clear its storage reported success, and cleared nothing

**Found by** the audit of 3b8f549's tests and documents.

**Cause.** The backend tells SGLang's cache that it cannot clear, and SGLang's scheduler ignores the answer.

**Fix.** The plugin answers the request with a failure while poolkv is attached, which SGLang's endpoint turns into
status 400, and logs that a new `namespace` starts afresh. Nothing is cleared, since other servers share the pages.

**Test.** `test_clearing_is_not_reported_as_done` calls SGLang's own handler, and fails without the fix. It cost nothing.
