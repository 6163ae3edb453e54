"""The Debian package, under dpkg. The test stands in for systemd."""

import signal
from contextlib import ExitStack
from pathlib import Path

from last_release import current_package, current_version, install

from containers import Container, Image, Sandbox, built
from harness import PATIENCE
from nodes import Network
from released import RELEASED_VERSION

MASTERS = {f"m{index}": f"127.0.0.1:710{index}" for index in range(3)}
OWNERS = {f"o{index}": f"127.0.0.1:720{index}" for index in range(3)}
LISTING = ",".join(f"{name}={address}" for name, address in MASTERS.items())
HTTP_PORTS = {name: str(9100 + index) for index, name in enumerate(MASTERS | OWNERS)}
READS_METRICS = (
    r'exec 3<>"/dev/tcp/127.0.0.1/$0"; printf "GET /metrics HTTP/1.1\r\n\r\n" >&3; cat <&3'
)


def command_of(name: str) -> list[str]:
    role = "master" if name in MASTERS else "owner"
    command = [f"poolkv-{role}", f"--name={name}", f"--masters={LISTING}"]
    command += [f"--http=127.0.0.1:{HTTP_PORTS[name]}"]
    command += [f"--listen={(MASTERS | OWNERS)[name]}", f"--credentials=/srv/fleet/{role}"]
    if name in MASTERS:
        return [*command, f"--data-dir=/srv/{name}"]
    return [*command, f"--machine={name}", f"--socket=/srv/{name}.sock", "--pool=64MiB"]


def test_the_package_upgrades_a_running_fleet_and_takes_it_back(
    scratch: Path, network: Network, old_package: Path, tmp_path: Path
) -> None:
    _, image = Image.load(built("*-image.tar"), scratch / "machine")
    tool = {"POOLKV_MASTERS": LISTING, "POOLKV_CREDENTIALS": "/srv/fleet/operator"}
    machine = Sandbox(image, tool, network=network.add_host())
    daemons: dict[str, Container] = {}

    def start(name: str) -> None:
        (tmp_path / name).mkdir(exist_ok=True)
        daemons[name] = Container(machine, command_of(name), tmp_path / name / "log")
        at_end.callback(daemons[name].signal, signal.SIGKILL)

    def check_daemons_run(version: str) -> None:
        for port in HTTP_PORTS.values():
            assert f'version="{version}"' in machine.run("bash", "-c", READS_METRICS, port)

    def restart_in_turn() -> None:
        for name in [*daemons]:
            daemons[name].signal(signal.SIGTERM)
            assert daemons[name].process.wait(PATIENCE) == 0
            start(name)
            machine.run("poolkv", "wait", name)
        assert machine.run("poolkv", "get", "key", "--socket=/srv/o1.sock") == "kept"

    with ExitStack() as at_end:
        install(old_package, image)
        machine.run("poolkv", "credentials", "/srv/fleet")
        for name in MASTERS:
            machine.run(*command_of(name), "--format")
        for name in MASTERS | OWNERS:
            start(name)
        for name in OWNERS:
            machine.run("poolkv", "wait", name)
        machine.run("poolkv", "put", "key", "-", "--pin", "--socket=/srv/o0.sock", input="kept")

        assert "one at a time" in install(current_package(), image)
        assert (image.root / "usr/share/doc/poolkv/operating/upgrades.md").exists()
        check_daemons_run(RELEASED_VERSION)
        restart_in_turn()
        check_daemons_run(current_version())

        install(old_package, image)
        restart_in_turn()
        install(current_package(), image)
        check_daemons_run(RELEASED_VERSION)
        restart_in_turn()
        assert "No upgrade is under way" in machine.run("poolkv", "upgrade", "finish")
        restart_in_turn()
