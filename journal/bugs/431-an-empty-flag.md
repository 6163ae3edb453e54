# Bug 431: an empty flag swallowed the next word

**Found by** a check of settings, and a check of the operator's tools.

**How it showed.** `poolkv delete KEY --namespace= --timeout=10s` exited with 0 and deleted nothing. `poolkv-owner --zone= --encrypt-data` joined
the zone "--encrypt-data", and sent values in the clear.

**Cause.** CLI11 reads `--flag=` as `--flag`, and takes the next word for its value, whatever that is.

**Fix.** The daemons, the keeper, the tool and the benchmark parse through `parse_command_line`. There `--flag=` gives the empty text, which a switch and a required flag
refuse. Splitting alone would miss `--namespace $UNSET --pin`, so a value that is one of the program's own flags is refused too, unless it is joined by `=`.

**Tests.** `tests/cluster/operating/test_settings.py` and `FlagsTest.*`.

**Cost.** `poolkv up --owner-flags --pool=1GiB` must now be written with `=` after `--owner-flags`.
