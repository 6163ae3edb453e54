"""`poolkv up` and `down` obey no other user's folder, and delete only what they made (bug 46)."""

import json
import os
import struct
import tempfile
from pathlib import Path

import pytest

from harness import complaint, output_of, run, running
from network import needs_root

NOBODY = 65534
SHAPE = ("--detach", "--masters", 1, "--owners", 2, "--pool", "16MiB", "--shards", 2)


@pytest.fixture
def tmp():
    """Like /tmp, with a file in it that must stay as it is."""
    with tempfile.TemporaryDirectory(prefix="poolkv-") as name:
        folder = Path(name)
        folder.chmod(0o1777)
        (folder / "precious").write_text("precious")
        yield folder
        assert (folder / "precious").read_text() == "precious"


def give_away(*paths):
    if os.geteuid() != 0:
        needs_root("to make another user's files")
    for path in paths:
        os.lchown(path, NOBODY, NOBODY)


def write_plan(folder, **master):
    folder.mkdir()
    blank = {
        "name": "m0",
        "pid": 0,
        "argv": [],
        "address": "",
        "http": "",
        "log": "",
        "data_dir": "",
    }
    plan = {"credentials": "", "masters": [blank | master], "owners": []}
    (folder / "cluster.json").write_text(json.dumps(plan))
    return folder


def up_and_down(folder, *flags):
    """Gives the complaint of `up`, if it has one."""
    done = run("poolkv", "up", "--dir", folder, *SHAPE, *flags, text=True)
    run("poolkv", "down", "--dir", folder)
    assert (done.returncode == 0) == (done.stderr == "")
    return done.stderr


def test_a_folder_of_ones_own_in_tmp_can_be_used_again_and_again(tmp):
    (tmp / "link").symlink_to("new/demo")
    assert up_and_down(tmp / "new/demo") == ""
    assert up_and_down(tmp / "link") == ""


def test_up_refuses_a_folder_that_an_access_list_opens_to_another_user(tmp):
    folder = tmp / "demo"
    folder.mkdir()
    # What `setfacl -m u:nobody:rwx` writes: the owner, that user, the group, the mask, the rest.
    entries = [(1, 7, -1), (2, 7, NOBODY), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    access_list = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in entries)
    try:
        os.setxattr(folder, "system.posix_acl_access", access_list)
    except OSError as error:
        pytest.skip(f"this file system has no access lists: {error}")
    assert "another user can write" in up_and_down(folder)


def test_up_writes_through_no_link_that_another_user_has_planted(tmp):
    folder = write_plan(tmp / "demo")
    (folder / "cluster.json.new").symlink_to(tmp / "precious")
    give_away(folder, *folder.iterdir())
    assert "belongs to another user" in up_and_down(folder)


def test_up_deletes_nothing_on_another_users_word(tmp):
    folder = write_plan(tmp / "demo", data_dir=f"{tmp}/demo/..")
    give_away(folder, *folder.iterdir())
    assert "belongs to another user" in up_and_down(folder)


@pytest.mark.parametrize("planted", ["demo", "demo/cluster.json"])
def test_down_kills_nothing_on_another_users_word(tmp, planted):
    argv = ["sleep", f"3600.{os.getpid()}"]
    write_plan(tmp / "demo", argv=argv)
    give_away(tmp / planted)
    with running(*argv) as bystander:
        assert "belongs to another user" in complaint("poolkv", "down", "--dir", tmp / "demo")
        assert bystander.poll() is None


@pytest.mark.parametrize("way", ["link", "folder", "open folder"])
def test_up_makes_nothing_where_another_user_could_change_the_way_to_it(tmp, way):
    (tmp / "own").mkdir()
    if way == "link":
        (tmp / "way").symlink_to(tmp / "own")
    else:
        (tmp / "way").mkdir()
    if way == "open folder":
        (tmp / "way").chmod(0o777)
    else:
        give_away(tmp / "way")

    assert "another user" in up_and_down(tmp / "way/demo")
    assert not any((tmp / "way").iterdir())


@pytest.mark.parametrize("name", ["credentials/master/key.pem", "m0/notes", "cluster.json"])
def test_no_up_deletes_what_was_there_before_it(tmp, name):
    own = tmp / "demo" / name
    own.parent.mkdir(parents=True)
    own.write_text("the user's own")

    complaints = [up_and_down(tmp / "demo") for _ in range(2)]

    assert own.read_text() == "the user's own"
    assert all("move it" in text for text in complaints)


def test_a_cluster_without_tls_leaves_the_users_credentials_alone(tmp):
    output_of("poolkv", "credentials", tmp / "demo/credentials")
    assert [up_and_down(tmp / "demo", "--no-tls") for _ in range(2)] == ["", ""]
    assert (tmp / "demo/credentials/master/key.pem").exists()


def test_sockets_that_do_not_fit_in_the_folder_get_a_private_one(tmp):
    folder = tmp / ("long" * 30)
    assert up_and_down(folder) == ""
    socket = Path(json.loads((folder / "cluster.json").read_text())["owners"][0]["socket"])
    assert not socket.parent.exists()
