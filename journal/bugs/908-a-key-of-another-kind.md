# Bugs 908 and 918: a key of another kind crashed, and a key of another role was not named

**Found by** trying what users of other stores have reported, and by a first use of the tool.

**The causes.** OpenSSL keeps a certificate and a key for each kind of key. An RSA key beside a P-256 certificate made the
empty RSA place the current one, and its null certificate was then read (908). A master answers a greeting before it
checks the role, so the tool saw a link come up and go down, and said that no master answers (918).

**The fix.** Every load compares the key with the certificate, and verifies the chain. A dialer whose certificate does not
allow the role that it claims says so. It still dials, so that the tests of the masters' own refusal stay real.

**Tests.** `test_every_program_names_a_bad_file_at_its_start`, `test_the_tool_names_a_key_of_another_role`.
