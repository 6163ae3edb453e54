# Bug 1431: a vLLM 0.36 with another number ended at a failed call

**Found by** a tester of the engines, on whole servers.

**How it showed.** A build with 0.36.0's files and the number 0.36.0rc2 ended when an adapter's path was mistyped.

**The cause.** By its number it had the older releases' faults. So the workaround for their executor sent its workers a message in the older form.

**The fix.** The workaround asks the executor itself whether it numbers its calls. The number now decides only precautions, which harm no build. A local tag such as `+aws` no longer passes for an alpha.

**The test.** `test_after_a_failed_call_an_executor_gets_no_message_in_an_older_form`
