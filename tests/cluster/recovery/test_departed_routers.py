"""Cache-only owners that have left in order hold up no master's restart (bug 813)."""

import pytest

from harness import free_port, running, wait_until
from known_bugs import known_bug, promise
from reboots import Start


@pytest.mark.parametrize("departed", [1, pytest.param(3, marks=known_bug(813))])
def test_a_master_restarts_after_routers_have_left(start_cluster: Start, departed: int) -> None:
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards", 2))

    def await_state(name: str, state: str) -> None:
        wait_until(
            lambda: any((o["name"], o["state"]) == (name, state) for o in fleet.status()["owners"]),
            f"{name} is {state}",
        )

    for name in (f"router{number}" for number in range(departed)):
        argv = list(fleet.owners[0].argv)
        for flag, value in {
            "--name": name,
            "--socket": f"{fleet.dir}/{name}.sock",
            "--listen": f"127.0.0.1:{free_port()}",
            "--http": f"127.0.0.1:{free_port()}",
        }.items():
            argv[argv.index(flag) + 1] = value
        with running(*argv, "--cache-only") as router:
            await_state(name, "live")
            router.terminate()
            assert router.wait() == 0
        await_state(name, "silent")

    (master,) = fleet.masters
    master.terminate()
    master.restart()
    with promise():
        wait_until(master.is_ready, "the master serves", 15)
