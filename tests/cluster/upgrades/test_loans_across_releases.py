"""Plain and sealed links are lent between 0.4 and this release."""

import subprocess
import sys

import pytest

from direct_reads import RemoteReader
from harness import BIN, KIB, PATIENCE, wait_until
from reboots import Start
from released import RELEASED_BIN, use_programs, with_client

SIZE = 300 * KIB
READS_INTO_BUFFERS = f"""
import poolkv, sys
keys = sys.argv[2:]
buffers = [bytearray({SIZE}) for _ in keys]
poolkv.connect(sys.argv[1], timeout=60).get_many_into(keys, buffers, timeout=60)
sys.stdout.buffer.write(b"".join(buffers))
"""


@pytest.mark.parametrize("client", ["0.4", "newest"])
@pytest.mark.parametrize(
    ("newer", "links"),
    [
        ("holder", "plain"),
        ("reader", "plain"),
        ("fleet", "plain"),
        ("reader", "sealed"),
        ("fleet", "sealed"),
    ],
)
def test_a_worker_of_either_release_is_lent_a_link(
    start_cluster: Start, newer: str, links: str, client: str
) -> None:
    programs = BIN if newer == "fleet" else RELEASED_BIN
    fleet = start_cluster(masters=1, owners=2, replicas=1, programs=programs, links=links)
    if newer != "fleet":
        owner = fleet.owners[["holder", "reader"].index(newer)]
        use_programs(owner, BIN)
        owner.restart()
        fleet.tool("wait", owner.name)
    reader = RemoteReader(fleet.connect(0), fleet.owners[1], fleet.connect(1))

    def comes_in_one_loan() -> bool:
        values, before = reader.save_elsewhere([SIZE] * 3), reader.counts()
        command = sys.executable, "-c", READS_INTO_BUFFERS, reader.owner.socket, *values
        got = subprocess.check_output(command, env=with_client(client), timeout=PATIENCE)
        assert got == b"".join(values.values())
        assert not any(reader.writer.delete_many(values, timeout=PATIENCE))
        counts = reader.counts() - before
        return counts["looked_up"] == len(values) and set(counts) == {"looked_up", "drained"}

    wait_until(comes_in_one_loan, "the values come on a lent link")
