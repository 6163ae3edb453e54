"""What each party is given, and what is kept from it: the table in docs/operating/security.md."""

import grp
import os
import re
import tempfile
from contextlib import closing
from pathlib import Path

import pytest
from raw_worker import RawWorker

from harness import ROOT, put_eventually, wait_until, worker
from network import needs_root

NOBODY = 65534
CONNECT_AS_NOBODY = f"""
    import os, sys, poolkv
    os.setgroups([int(group) for group in sys.argv[2:]])
    os.setgid({NOBODY})
    os.setuid({NOBODY})
    try:
        poolkv.connect(sys.argv[1], timeout=60).close()
        print("admitted")
    except Exception as error:
        print(error)
"""


@pytest.fixture
def pair(start_cluster):
    return start_cluster(masters=1, owners=2, pool_mib=16)


def test_of_other_users_only_those_of_the_sockets_group_are_workers(pair):
    if os.geteuid() != 0:
        needs_root("to become another user")
    owner, group = pair.owners[0], grp.getgrnam("daemon")
    with tempfile.TemporaryDirectory(prefix="poolkv-") as folder:
        Path(folder).chmod(0o755)
        path = Path(folder, "socket")
        owner.restart([*owner.argv_with("--socket", path), "--socket-group", group.gr_name])
        wait_until(owner.is_ready, "the owner serves")

        def connect(*groups: int) -> str:
            with worker(CONNECT_AS_NOBODY, path, *groups) as process:
                return process.stdout.read()

        assert connect(group.gr_gid) == "admitted\n"
        assert "Permission denied" in connect()
        path.chmod(0o666)
        assert "not admitted" in connect()


def test_workers_share_only_the_index_and_the_pool(pair):
    def files_of(raw: RawWorker) -> set[int]:
        return {os.fstat(file).st_ino for file in raw.files}

    path = pair.owners[0].socket
    with closing(RawWorker(path)) as one, closing(RawWorker(path)) as other:
        own = {os.fstat(file).st_ino for file in (one.leases, one.mailboxes)}
        assert files_of(one) - files_of(other) == own


def test_a_masters_disk_has_a_keys_digest_and_neither_the_key_nor_its_value(pair):
    store, key, value = pair.connect(0), "a secret prompt", b"its secret block"
    put_eventually(store, key, value, pin=True)
    digest = int(store.digest(key)[:16], 16).to_bytes(8, "little")
    pair.masters[0].kill()
    files = [path for path in pair.masters[0].data_dir.rglob("*") if path.is_file()]
    disk = b"".join(path.read_bytes() for path in files)
    assert [part in disk for part in (digest, key.encode(), value)] == [True, False, False]


def test_the_guide_gives_a_masters_key_to_a_user_that_no_owner_runs_as():
    guide, users = (ROOT / "docs/operating/install.md").read_text(), set()
    for role in ("master", "owner"):
        unit = (ROOT / f"deploy/systemd/poolkv-{role}.service").read_text()
        user = re.search(r"^User=(\S+)$", unit, re.M)[1]
        assert f"install -o {user} -m 600 fleet/{role}/* " in guide
        users.add(user)
    assert len(users - {"root"}) == 2


def test_every_row_of_the_table_names_tests_that_exist():
    section = (ROOT / "tests/cluster/security/README.md").read_text().split("\n## ")[1]
    rows = re.findall(r"^\| An? .*\| (.*) \|$", section, re.M)
    paths = [path for kind in ("test_*.py", "*_test.cc") for path in (ROOT / "tests").rglob(kind)]
    tests = "".join(path.read_text() for path in paths)
    assert rows
    for row in rows:
        names = re.findall(r"`(\S+)`", row)
        assert names, row
        for name in names:
            assert f"def {name}(" in tests or f"({name.replace('.', ', ')})" in tests, name
