"""The tool of release 0.3 finishes no upgrade to a format that it does not know (bug 750)."""

from changing_fleet import ChangingFleet

from harness import run
from hosts import Hosts
from released import RELEASED_BIN


def test_an_older_tool_is_told_that_it_cannot_finish_the_upgrade(hosts: Hosts) -> None:
    hosts.formatter = RELEASED_BIN / "poolkv-master"
    fleet = ChangingFleet(hosts, "a", 2)
    old_tool = str(RELEASED_BIN / "poolkv")

    done = run(old_tool, "upgrade", "finish", "--masters", fleet.listed["a"], text=True)

    assert "this tool is older" in done.stderr
    assert "any node can go back" in fleet.tool("upgrade", "status").stdout
    fleet.order("upgrade", "finish")
