"""The unit's signals, sent by hand: SIGINT for a stop, and SIGTERM for a restart or a kill."""

import os
import re
import signal
from contextlib import suppress

import pytest

from harness import put_eventually, wait_until


@pytest.mark.parametrize("first", [signal.SIGINT, signal.SIGTERM], ids=["stop", "restart"])
def test_the_advised_commands_end_an_owner_that_stays(start_cluster, first):
    cluster = start_cluster(masters=1, owners=1, replicas=1, flags=("--shards=2", "--no-keepers"))
    (owner,) = cluster.owners
    owner.restart([*owner.argv, "--restart-at-sigterm=100ms", "--drain-timeout=1s"])
    put_eventually(cluster.connect(0), "key", b"value")

    os.kill(pid := owner.pid, first)
    wait_until(lambda: "systemctl kill" in owner.log(), "it says how to end it")
    for name in re.findall(r"systemctl kill (?:--signal=(\w+))?", owner.log()):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.Signals[f"SIG{name or 'TERM'}"])
    wait_until(lambda: not owner.is_running(), "it has ended")
    owner.kill()  # Or the harness would take its end for a crash.
