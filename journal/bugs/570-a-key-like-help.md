# Bug 570: a key that began with `-h` was a call for help, and three more slips of the tool

**Found by** a check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `poolkv put -hQ3xw FILE` and `delete` exited with 0 and did nothing. `get` wrote the help as the value. | CLI11 splits off `-h`, and calls for help before it complains of the rest. | `-h` and `--version` count only as a command's one word. Any other such word is refused, with a hint at `--`. |
| With a closed or full standard output or error, `get` and `where` exited with 0, or aborted. | The next file took the stream's number, nobody checked the last flush, and `fmt::print` throws. | Every program reserves the three numbers first, so no daemon logs into a file of its own either. The tool exits with 1 if its output was lost. |
| `put`, `get`, `delete` and `where` ignored `POOLKV_FLEET`. | Only the commands that talk to masters had the flag. | They compare it with the fleet in the owner's handshake. An empty `--fleet` or `--dir` is refused. |
| `poolkv up` erased the disks of a stopped cluster in its folder. | It cleared out all that an earlier `up` had made. | It refuses while such disks are there, and says how to start that cluster or give it up. |

**Tests.** `tests/cluster/operating/test_scripts.py` and `test_up_deletes_no_disk_that_may_have_values`.

**Cost.** Beside other words, help is `--help`, and exits with 2. A script that runs `up --disk` twice in one folder must delete the disks in between.
