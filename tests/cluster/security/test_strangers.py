"""What strangers, and certificates of the wrong role, can do to a fleet."""

import multiprocessing
import re
import selectors
import socket
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import PATIENCE, ROOT, Node, complaint, output_of, put_eventually, read, wait_until

CONNECTIONS = 100


def client_context(certificate: Path, key: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate, key)
    return context


def shake_hands(address: str, own: Path, refusals) -> None:
    """Shows 16 KB of certificates that nobody trusts, on many connections, again and again."""
    (own / "chain.pem").write_text((own / "cert.pem").read_text() * 38)
    context = client_context(own / "chain.pem", own / "key.pem")
    host, port = address.split(":")
    waiting = selectors.DefaultSelector()

    def is_open(connection: ssl.SSLSocket) -> bool:
        try:
            connection.recv(1)  # This also carries the handshake on.
        except OSError as error:
            return isinstance(error, ssl.SSLWantReadError | ssl.SSLWantWriteError)
        return False

    deadline = time.monotonic() + 2 * PATIENCE
    while time.monotonic() < deadline:
        while len(waiting.get_map()) < CONNECTIONS:
            plain = socket.create_connection((host, int(port)))
            plain.setblocking(False)
            connection = context.wrap_socket(plain, do_handshake_on_connect=False)
            waiting.register(connection, selectors.EVENT_READ)
            is_open(connection)
        for key, _ in waiting.select(0.1):
            if not is_open(key.fileobj):
                waiting.unregister(key.fileobj)
                key.fileobj.close()
                refusals.value += 1


@contextmanager
def stranger_at(address: str, folder: Path) -> Iterator:
    output_of("poolkv", "credentials", folder)
    forking = multiprocessing.get_context("fork")
    refusals = forking.Value("i", lock=False)
    process = forking.Process(target=shake_hands, args=(address, folder / "operator", refusals))
    process.start()
    try:
        yield refusals
    finally:
        process.kill()
        process.join()


def cpu_ticks(stat: str) -> int:
    return sum(map(int, Path(stat).read_text().rpartition(")")[2].split()[11:13]))


def ticks_of_main_thread_and_process(node: Node) -> tuple[int, int]:
    return cpu_ticks(f"/proc/{node.pid}/task/{node.pid}/stat"), cpu_ticks(f"/proc/{node.pid}/stat")


def test_a_strangers_handshakes_stay_off_the_consensus_thread(start_cluster, tmp_path):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16, flags=("--shards", 2))
    master = cluster.masters[0]
    before = ticks_of_main_thread_and_process(master)
    with stranger_at(master.address, tmp_path / "stranger") as refusals:
        wait_until(lambda: refusals.value >= 500, "many handshakes have failed")
        after = ticks_of_main_thread_and_process(master)
        put_eventually(cluster.connect(0), "key", b"value")
        assert read(cluster.connect(1), "key") == b"value"
    consensus, whole = (late - early for early, late in zip(before, after, strict=True))
    assert consensus < whole / 2


def test_no_probe_that_a_stranger_could_fail_kills_a_pod():
    templates = (ROOT / "deploy/helm/poolkv/templates").iterdir()
    probes = {kind for file in templates for kind in re.findall(r"(\w+Probe):", file.read_text())}
    assert probes == {"readinessProbe"}


def test_a_stranger_cannot_choose_a_costly_curve(start_cluster):
    host, port = start_cluster(masters=1, owners=2, pool_mib=16).masters[0].address.split(":")

    def shake_hands_with(curve: str) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_ecdh_curve(curve)
        context.wrap_socket(socket.create_connection((host, int(port)), PATIENCE)).close()

    shake_hands_with("prime256v1")
    with pytest.raises(ssl.SSLError, match="HANDSHAKE_FAILURE"):
        shake_hands_with("secp384r1")


def test_only_monitors_operators_and_masters_read_the_pages(start_cluster):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    master, credentials = cluster.masters[0], cluster.dir / "credentials"
    master.restart(master.argv_with("--http", master.http.replace("127.0.0.1", "0.0.0.0")))
    cluster.tool("wait", master.name)

    def fetch(role: str, path: str) -> bytes:
        context = client_context(credentials / role / "cert.pem", credentials / role / "key.pem")
        url = f"https://{master.http}{path}"
        return urllib.request.urlopen(url, context=context, timeout=PATIENCE).read()

    for path in ("/status.json", "/metrics"):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            fetch("owner", path)
    assert fetch("owner", "/healthz") == b"ok\n"
    for role in ("monitor", "operator", "master"):
        assert b"poolkv_build_info" in fetch(role, "/metrics")


def test_a_monitor_can_give_no_order(start_cluster):
    cluster = start_cluster(masters=1, owners=2, pool_mib=16)
    access = ["--masters", cluster.masters[0].address]
    access += ["--credentials", cluster.dir / "credentials/monitor"]
    assert "found no master" in complaint("poolkv", "remove", "o0", *access)
    assert [owner["state"] for owner in cluster.status()["owners"]] == ["live", "live"]
