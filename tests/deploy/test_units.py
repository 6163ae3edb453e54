"""The package's units under a real systemd. Scripts stand in for the daemons."""

import shutil
import tempfile
from pathlib import Path

import pytest
from last_release import current_package
from systemd import booted

from containers import shell
from harness import wait_until

# Like an owner with a last copy, it outstays its signal.
OWNER = "trap '' INT TERM; touch /run/poolkv/started; exec sleep infinity"


@pytest.fixture
def host():
    with tempfile.TemporaryDirectory(prefix="poolkv-units-") as name:
        folder, units = Path(name), Path(name) / "etc/units"
        shell("dpkg-deb", "--extract", current_package(), folder / "package")
        shutil.copytree(folder / "package/usr/lib/systemd/system", units)
        shell("sed", "--in-place", "s,/usr/bin/poolkv,/opt/poolkv,", *units.glob("*.service"))
        (units / "ssh.service").write_text("[Service]\nExecStart=sleep infinity\n")
        for ending in ("reboot", "poweroff"):
            shutil.copy(f"/usr/lib/systemd/system/{ending}.target", units)
        (folder / "opt").mkdir()
        for role in ("master", "keeper", "owner"):
            program = folder / f"opt/poolkv-{role}"
            program.write_text(f"#!/bin/sh\n{OWNER if role == 'owner' else 'exec sleep infinity'}")
            program.chmod(0o755)
        with booted(folder) as run:
            run("systemctl start ssh poolkv-master poolkv-owner")
            run("until [ -e /run/poolkv/started ]; do sleep 0.1; done")
            yield run


def shown(host, unit: str, name: str = "ActiveState") -> str:
    return host(f"systemctl show --value --property={name} {unit}")


@pytest.mark.parametrize(
    "commands",
    [
        "systemctl stop --no-block poolkv-owner; systemctl kill --signal=KILL poolkv-master",
        "systemctl restart --no-block poolkv-owner poolkv-keeper poolkv-master",
        "systemctl stop --no-block poolkv-owner; systemctl restart --no-block 'poolkv*'",
    ],
)
def test_a_master_starts_while_its_hosts_owner_is_stopping(host, commands):
    old = shown(host, "poolkv-master", "MainPID")
    host(commands)
    wait_until(lambda: shown(host, "poolkv-master", "MainPID") not in (old, "0"), "it is back")
    assert shown(host, "poolkv-owner") == "deactivating"


def test_a_shutdown_leaves_the_master_and_a_way_in_until_the_owner_has_gone(host):
    host("systemctl start --no-block shutdown.target")
    wait_until(lambda: shown(host, "poolkv-keeper") == "inactive", "the rest has stopped")
    assert [shown(host, unit) for unit in ("poolkv-master", "ssh")] == ["active"] * 2
    host("systemctl kill --signal=KILL poolkv-owner")
    wait_until(lambda: shown(host, "shutdown.target") == "active", "the shutdown goes on")
    assert shown(host, "poolkv-master") == "inactive"


def test_no_clock_ends_an_owner_that_stays(host):
    assert shown(host, "poolkv-owner", "TimeoutStopUSec") == "infinity"
    for ending in ("reboot.target", "poweroff.target"):
        assert shown(host, ending, "JobTimeoutUSec") == "infinity"
