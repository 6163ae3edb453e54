"""Fleets of releases that this one's client and tool may not speak to, and their upgrade."""

import json
import pickle
import subprocess
import sys

from harness import BIN, PATIENCE, Cluster, Node, wait_until
from released import use_programs, with_client

WRITER = """
import pickle, sys, poolkv
store = poolkv.connect(sys.argv[1], timeout=60)
values, at_once, options = pickle.load(sys.stdin.buffer)
left = list(values)
while keys := left[:at_once]:
    errors = store.put_many(keys, [values[key] for key in keys], timeout=60, **options)
    left[:at_once] = [key for key, error in zip(keys, errors) if error]
"""


def put_with_client(
    release: str, owner: Node, values: dict[str, bytes], at_once: int = 1, **options: bool
) -> None:
    command = sys.executable, "-c", WRITER, owner.socket
    given = pickle.dumps((values, at_once, options))
    subprocess.run(command, input=given, env=with_client(release), check=True, timeout=PATIENCE)


def pin_with_client(release: str, owner: Node, values: dict[str, bytes], at_once: int = 1) -> None:
    put_with_client(release, owner, values, at_once, pin=True)


def start_as_new(nodes: list[Node]) -> None:
    """For nodes that have ended. An owner keeps what its keeper or its disk has."""
    for node in nodes:
        use_programs(node, BIN)
        node.restart()


def upgrade_status(fleet: Cluster) -> dict:
    return json.loads(fleet.tool("upgrade", "status", "--json"))


def await_second_crcs(fleet: Cluster) -> None:
    def is_none_left() -> bool:
        status = fleet.status()
        return not status["leaderless_shards"] and not status["lacking_second_crc"]

    wait_until(is_none_left, "every value has its second CRC")
