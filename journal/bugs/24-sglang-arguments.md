# Bug 24: SGLang's keys covered only eight of its arguments

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** A Mamba state of 100.0, saved in bfloat16, was read as 3.39 by a server in float16. Servers with
different `--training-free-loop` or `--kt-weight-path` shared pages too.

**Cause.** The name had a list of the arguments that matter, eight of 605. The format of a Mamba pool had one of its
two dtypes.

**Fix.** `sglang_facts.py` lists the harmless arguments instead. The name has all the others from every rank, as they
are before the layers are built and at each check, with SGLang's variables and the kind of GPU. A pool's format has
Mamba's dtypes and shapes. Servers whose experts or Engram tables are out of sight are refused, and so are decode servers.

**Tests.** In `test_sglang.py`: `test_all_that_decides_a_pages_bytes_is_in_its_key`,
`test_a_mamba_state_is_not_read_as_another_type`, `test_sglangs_variables_are_in_the_name_unless_they_are_harmless`
and `test_weights_that_it_cannot_name_are_refused`. Each fails without the fix.

**Cost.** Earlier pages are never found again. Servers that differ in an argument which is harmless, but not listed,
no longer share. The list was made by reading, since no test can start a whole SGLang server.
