"""Daemons take new credentials as their files change, and every program checks what it loads."""

import re
import shutil
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest
from mirrors import await_mirrors

from authority import ROLES, RSA, YEAR, Authority
from byte_relay import ByteRelay, Link, unchanged
from harness import (
    MIB,
    PATIENCE,
    Cluster,
    Node,
    complaint,
    free_port,
    output_of,
    payload,
    put_eventually,
    read,
    run,
    wait_until,
)
from reboots import Start


@pytest.fixture
def authority(tmp_path: Path) -> Authority:
    return Authority(tmp_path / "authority")


def gauge(node: Node, name: str) -> float:
    return float(re.findall(rf"^poolkv_credentials_{name} (\S+)", node.fetch("/metrics"), re.M)[0])


def await_end(cluster: Cluster, end: int) -> None:
    for node in cluster.masters + cluster.owners:
        wait_until(
            lambda node=node: gauge(node, "expiry_timestamp_seconds") == end,
            f"{node.name} has the new certificate",
        )


def tls_to(node: Node, credentials: Path) -> ssl.SSLSocket:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    host, port = node.address.rsplit(":", 1)
    return context.wrap_socket(socket.create_connection((host, int(port)), PATIENCE))


def accepts(node: Node, credentials: Path) -> bool:
    """In TLS 1.3, a dialer hears of its refusal only when it reads. A master waits for a word."""
    try:
        with tls_to(node, credentials) as link:
            link.settimeout(0.5)
            return bool(link.recv(1))
    except OSError as error:
        return isinstance(error, TimeoutError)


def links_of(cluster: Cluster) -> set[tuple[str, str]]:
    """The two ends of each connection to a node's port."""
    ports = {int(node.address.rsplit(":", 1)[1]) for node in cluster.masters + cluster.owners}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {(row[1], row[2]) for row in rows if row[3] == "01" and int(row[1][-4:], 16) in ports}


def change_authority(cluster: Cluster, new: Path) -> None:
    """The manual's three rounds, for the daemons and the tool alike."""
    folder, nodes = cluster.dir / "credentials", cluster.masters + cluster.owners
    old = shutil.copytree(folder, cluster.dir / "old")
    for role in ROLES:
        with (folder / role / "ca.pem").open("a") as authorities:
            authorities.write((new / role / "ca.pem").read_text())
    wait_until(lambda: all(accepts(node, new / "owner") for node in nodes), "all trust both")
    ends = [gauge(node, "expiry_timestamp_seconds") for node in nodes]
    for role in ROLES:
        for name in ("cert.pem", "key.pem"):
            shutil.copy(new / role / name, folder / role)
    wait_until(
        lambda: {gauge(node, "expiry_timestamp_seconds") for node in nodes}.isdisjoint(ends),
        "all show new certificates",
    )
    for role in ROLES:
        shutil.copy(new / role / "ca.pem", folder / role)
    wait_until(lambda: not any(accepts(node, old / "owner") for node in nodes), "old keys fail")


def with_own_authority(cluster: Cluster, authority: Authority, ends: int | None = None) -> Path:
    authority.issue_all(cluster.dir / "new", ends)
    change_authority(cluster, cluster.dir / "new")
    return cluster.dir / "credentials"


def test_a_new_authority_needs_no_restart_and_ends_the_old_ones_links(start_cluster, authority):
    cluster = start_cluster(owners=3, pool_mib=32)
    values = {f"key/{each}": payload(each, MIB // 4) for each in range(20)}
    writer = cluster.connect(0)
    for key, value in values.items():
        writer.put(key, value, pin=True)
    runs = [owner["incarnation"] for owner in cluster.status()["owners"]]
    old_links = links_of(cluster)
    assert len(old_links) > 9

    with_own_authority(cluster, authority)
    wait_until(lambda: links_of(cluster).isdisjoint(old_links), "no link of the old keys is up")
    cluster.tool("wait")
    assert [owner["incarnation"] for owner in cluster.status()["owners"]] == runs
    for store in cluster.connect_to_all():
        assert {key: read(store, key) for key in values} == values
        put_eventually(store, "later", b"value")


def test_no_link_to_a_mirror_outlasts_an_authority_by_a_late_hello(
    start_cluster: Start, authority: Authority
) -> None:
    """Bug 1110. A relay holds the Hello back, as the holder of a leaked key could."""
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    mirror, reader = cluster.owners[0], cluster.connect(1)
    folder = shutil.copytree(cluster.dir / "credentials/owner", cluster.dir / "own")
    leaked = authority.issue(cluster.dir / "leaked", "owner")
    only_ours = (folder / "ca.pem").read_text()
    mirror.argv = mirror.argv_with("--credentials", folder)
    held: set[Link] = set()
    greeted: set[Link] = set()
    may_go_on = threading.Event()

    def hold(link: Link, data: bytes) -> bytes:
        held.add(link)
        may_go_on.wait(PATIENCE)
        return data

    def note_greeting(link: Link, data: bytes) -> bytes:
        if link in held and data[:4] == (12).to_bytes(4, "little"):  # A record of an empty frame.
            greeted.add(link)
        return data

    def has_dialled() -> bool:
        """One question may go to the link that was cut, and a silent mirror is asked seldom."""
        for _ in range(4):
            assert reader.match([f"absent {time.monotonic()}"], exact=False) == 0
            time.sleep(0.15)
        return bool(held)

    def a_late_hello_is_greeted() -> bool:
        (folder / "ca.pem").write_text(only_ours + (leaked / "ca.pem").read_text())
        wait_until(lambda: accepts(mirror, leaked), "it trusts both")
        await_mirrors(cluster.status)
        held.clear()
        may_go_on.clear()
        relay.change_requests = hold
        relay.cut_all()
        wait_until(has_dialled, "a new link has shaken hands")
        (folder / "ca.pem").write_text(only_ours)
        wait_until(lambda: not accepts(mirror, leaked), "the leaked key fails")
        relay.change_requests = unchanged
        may_go_on.set()
        time.sleep(1)
        return bool(greeted)

    with closing(ByteRelay(mirror)) as relay:
        relay.change_replies = note_greeting
        wait_until(a_late_hello_is_greeted, "a link for questions has begun late")
        wait_until(lambda: all(link.has_ended.is_set() for link in greeted), "it has ended", 30)


def test_a_fleet_that_was_renewed_outlives_its_first_certificates(start_cluster, authority):
    """After their end, a master stops by its gate, and every link to it is made anew."""
    cluster = start_cluster(owners=2, pool_mib=16)
    folder = with_own_authority(cluster, authority)
    master = cluster.masters[0]
    master.restart([*master.argv, "--stay-while-needed"])
    cluster.tool("wait", master.name)
    cluster.connect(0).put("key", b"value", pin=True)

    first_end = int(time.time()) + 15
    authority.issue_all(folder, first_end)
    await_end(cluster, first_end)
    authority.issue(folder / "operator", "operator")
    wait_until(lambda: time.time() > first_end + 1, "they have ended")
    wait_until(lambda: "expired on" in master.log(), "the log says so")
    later_end = first_end + YEAR // 2
    authority.issue_all(folder, later_end)
    await_end(cluster, later_end)

    master.terminate()
    master.restart()
    cluster.tool("wait", master.name)
    assert read(cluster.connect(1), "key") == b"value"


def test_the_earliest_end_in_the_chain_is_told(start_cluster, tmp_path):
    end = int(time.time()) + 600
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    assert cluster.status()["warnings"] == []
    with_own_authority(cluster, Authority(tmp_path / "authority", intermediate_ends=end))
    await_end(cluster, end)

    def is_told() -> bool:
        status = cluster.status()
        nodes = status["masters"] + status["owners"]
        return [(node["credentials"] or {}).get("ends_at") for node in nodes] == [end] * 3

    wait_until(is_told, "the status has each node's end")
    date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end))
    wait_until(lambda: "due for renewal: m0, o0, o1" in cluster.tool("status"), "all are due")
    assert f"the first certificate ends on {date}" in cluster.tool("status")


Spoiler = Callable[[Authority, Path, str], object]


def with_file_from(name: str, **how: object) -> Spoiler:
    def spoil(authority: Authority, folder: Path, role: str) -> None:
        shutil.copy(authority.issue(folder.with_name("other"), role, **how) / name, folder)

    return spoil


def with_text(name: str, change: Callable[[str], str]) -> Spoiler:
    return lambda _, folder, __: (folder / name).write_text(change((folder / name).read_text()))


def with_passphrase(authority: Authority, folder: Path, role: str) -> None:
    command = ["openssl", "pkey", "-aes128", "-passout", "pass:secret", "-in", folder / "key.pem"]
    (folder / "key.pem").write_bytes(subprocess.check_output(command))


def with_other_authority(authority: Authority, folder: Path, role: str) -> None:
    output_of("poolkv", "credentials", other := folder.with_name(f"other-{role}"))
    shutil.copy(other / role / "ca.pem", folder)


END_OF_PEM = "-----END CERTIFICATE-----\n"
BAD_FILES: dict[str, tuple[Spoiler, str]] = {
    "another key": (with_file_from("key.pem"), "key.pem: it is not the key of cert.pem"),
    "an RSA key": (with_file_from("key.pem", key=RSA), "key.pem: it is not the key of cert.pem"),
    "a passphrase": (with_passphrase, "key.pem: it has no private key in PEM form that needs no"),
    "no key": (lambda _, folder, __: (folder / "key.pem").unlink(), "key.pem: No such file"),
    "an empty file": (with_text("ca.pem", lambda _: ""), "ca.pem: it has no certificate"),
    "a cut file": (with_text("cert.pem", lambda text: text[:-200]), "cert.pem: a certificate in"),
    "no intermediate": (
        with_text("cert.pem", lambda text: text.partition(END_OF_PEM)[0] + END_OF_PEM),
        "cert.pem: it does not hold under ca.pem",
    ),
    "another authority": (with_other_authority, "cert.pem: it does not hold under ca.pem"),
    "an ended one": (
        lambda authority, folder, role: authority.issue(folder, role, int(time.time()) - 60),
        "cert.pem: certificate has expired",
    ),
}


@pytest.mark.parametrize("fault", BAD_FILES)
def test_every_program_names_a_bad_file_at_its_start(authority, tmp_path, fault):
    spoil, words = BAD_FILES[fault]
    masters = ("--masters", f"m0=127.0.0.1:{free_port()}")
    for role, program in (
        ("master", ("poolkv-master", "--name", "m0", "--data-dir", tmp_path / "data")),
        ("owner", ("poolkv-owner", "--name", "o0", "--pool", "16MiB", "--socket", tmp_path / "s")),
        ("operator", ("poolkv", "status")),
    ):
        folder = authority.issue(tmp_path / role, role)
        spoil(authority, folder, role)
        done = run(*program, *masters, "--credentials", folder, stdin=subprocess.DEVNULL)
        assert f"{folder}/{words}" in done.stderr.decode()
        assert done.returncode == (1 if fault == "an ended one" else 2)


def test_a_bad_renewal_is_named_and_the_earlier_files_stay_in_use(start_cluster, authority):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    folder = with_own_authority(cluster, authority) / "master"
    good = shutil.copytree(folder, cluster.dir / "good")
    master = cluster.masters[0]
    master.restart()
    cluster.tool("wait", master.name)
    end = gauge(master, "expiry_timestamp_seconds")
    only_for_daemons: list[tuple[Spoiler, str]] = [
        (lambda *_: authority.issue(folder, "owner"), "cert.pem: its common name is not the role"),
        (lambda *_: authority.issue(folder, "master", use="client"), "cert.pem: it does not hold"),
    ]
    for spoil, words in [*BAD_FILES.values(), *only_for_daemons]:
        told = len(master.log())
        spoil(authority, folder, "master")
        wait_until(lambda told=told, words=words: words in master.log()[told:], f"it says {words}")
        assert gauge(master, "bad_files") == 1
        assert gauge(master, "expiry_timestamp_seconds") == end
        assert "cannot use their new credentials" in cluster.tool("status")  # Over a new link.
        shutil.copytree(good, folder, dirs_exist_ok=True)
        wait_until(lambda: gauge(master, "bad_files") == 0, "the files are good again")


def test_files_as_windows_saves_them_are_as_good(start_cluster, tmp_path):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    folder = shutil.copytree(cluster.dir / "credentials/operator", tmp_path / "operator")
    for path in folder.iterdir():
        path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    output_of("poolkv", "wait", "--masters", cluster.masters[0].address, "--credentials", folder)


@pytest.mark.parametrize("role", ["monitor", "owner"])
def test_the_tool_names_a_key_of_another_role(cluster, role):
    flags = ("--masters", cluster.masters[0].address)
    said = complaint(
        "poolkv", "status", *flags, "--credentials", cluster.dir / "credentials" / role
    )
    assert f"the certificate is the {role}'s, and this link needs the operator's" in said
    assert "no master answers" not in said


def test_the_tool_blames_no_master_for_its_own_old_authority(start_cluster, authority):
    cluster = start_cluster(owners=2, pool_mib=16)
    folder = cluster.dir / "credentials"
    tools = shutil.copytree(folder / "operator", cluster.dir / "tools")
    new = authority.issue(cluster.dir / "new", "master")
    both = (tools / "ca.pem").read_text() + (new / "ca.pem").read_text()
    for path in (new, *(folder / role for role in ROLES)):
        (path / "ca.pem").write_text(both)
    master = cluster.masters[0]
    master.restart(master.argv_with("--credentials", new))
    cluster.tool("wait", master.name)
    masters = ",".join(each.address for each in cluster.masters)
    said = complaint("poolkv", "wait", "--masters", masters, "--credentials", tools, "--timeout=5s")
    assert "the credentials that were given open no link to m0" in said
