"""Strangers get nothing, and cannot keep a cluster from serving."""

import http.client
import json
import os
import resource
import shutil
import socket
import ssl
import subprocess
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import BIN, KIB, MIB, PATIENCE, complaint, output_of, payload, read, run, wait_until


@pytest.fixture
def foreign(tmp_path):
    output_of("poolkv", "credentials", tmp_path / "foreign")
    return tmp_path / "foreign"


def without_credentials(node):
    place = node.argv.index("--credentials")
    rest = node.argv[:place] + node.argv[place + 2 :]
    return [word for word in rest if word != "--encrypt-data"]


def dial(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=PATIENCE)


def tls_context(credentials, authority):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(authority / "ca.pem")
    if credentials:
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return context


def bytes_until_closed(connection):
    received = b""
    with suppress(ConnectionError, ssl.SSLError):
        while piece := connection.recv(KIB):
            received += piece
    return received


def memory_of(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) * KIB


def assert_serves(cluster, key):
    value = payload(key, MIB)
    cluster.connect(0).put(key, value, timeout=PATIENCE)
    assert all(read(store, key) == value for store in cluster.connect_to_all())


def test_the_tool_is_refused(cluster, foreign):
    masters = ["--masters", cluster.masters[0].address, "--timeout", "0.5"]
    assert "no master answers" in complaint("poolkv", "status", *masters)
    assert "same fleet" in complaint(
        "poolkv", "status", *masters, "--credentials", foreign / "operator"
    )
    own = cluster.dir / "credentials/operator"
    status = output_of("poolkv", "status", "--json", *masters, "--credentials", own)
    assert len(json.loads(status)["owners"]) == 4


def incarnations(cluster) -> list[int]:
    """`poolkv status` waits for two seconds, in which starved masters may not even shake hands."""
    answers = []

    def is_answered() -> bytes:
        answers.append(run("poolkv", "status", "--json", "--dir", cluster.dir).stdout)
        return answers[-1]

    wait_until(is_answered, "a master answers")
    return [owner["incarnation"] for owner in json.loads(answers[-1])["owners"]]


@pytest.mark.parametrize("role", ["master", "owner"])
@pytest.mark.parametrize("has_credentials", [False, True])
def test_no_node_can_join_or_take_anothers_name(cluster, foreign, tmp_path, role, has_credentials):
    before = incarnations(cluster)
    model = getattr(cluster, role + "s")[0]
    argv = [*without_credentials(model), "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    argv += ["--socket" if role == "owner" else "--data-dir", tmp_path / "own"]
    argv += ["--credentials", foreign / role] if has_credentials else []
    with subprocess.Popen(argv, stderr=subprocess.PIPE, text=True) as intruder:
        try:
            for line in intruder.stderr:
                assert "linked to" not in line
                if "link to" in line:
                    break
            assert intruder.poll() is None
        finally:
            intruder.kill()
    assert incarnations(cluster) == before


def test_a_stranger_that_trusts_us_is_refused_at_every_port(cluster, foreign):
    ours = cluster.dir / "credentials/owner"
    for node in (cluster.masters[0], cluster.owners[0]):
        for credentials in (None, foreign / "owner"):
            connection = tls_context(credentials, ours).wrap_socket(dial(node.address))
            with connection, pytest.raises(ssl.SSLError, match="ALERT"):
                connection.recv(1)
        old = tls_context(ours, ours)
        old.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
            old.wrap_socket(dial(node.address))


@pytest.mark.parametrize("role", ["masters", "owners"])
def test_leaving_loopback_needs_credentials(cluster, role):
    argv = without_credentials(getattr(cluster, role)[0])
    message = complaint(*argv, "--listen=0.0.0.0:0")
    assert "--credentials" in message
    assert "--insecure" in message


def test_http_beyond_loopback_asks_for_a_certificate_except_of_probes(start_cluster, tmp_path):
    cluster = start_cluster(masters=1, owners=2)
    owner, operator = cluster.owners[0], cluster.dir / "credentials/operator"
    owner.restart(owner.argv_with("--http", owner.http.replace("127.0.0.1", "0.0.0.0")))
    wait_until(lambda: "joined" in (cluster.dir / "o0.restarted.log").read_text(), "it runs")

    def fetch(scheme, credentials, path="/metrics"):
        url, context = f"{scheme}://{owner.http}{path}", tls_context(credentials, operator)
        return urllib.request.urlopen(url, context=context, timeout=PATIENCE).read()

    assert b"poolkv_build_info" in fetch("https", operator)
    assert fetch("https", None, "/healthz") == b"ok\n"
    with pytest.raises(urllib.error.HTTPError, match="403"):
        fetch("https", None)
    output_of("poolkv", "credentials", tmp_path / "another")
    for scheme, credentials in (("http", None), ("https", tmp_path / "another/operator")):
        with pytest.raises((OSError, http.client.HTTPException)):
            fetch(scheme, credentials)


def test_garbage_closes_the_link_even_with_credentials(cluster, key):
    ours = cluster.dir / "credentials/owner"
    for node in (cluster.masters[0], cluster.owners[0]):
        for garbage in (os.urandom(64 * KIB), b"\xff" * 64 * KIB, bytes(64 * KIB)):
            member = tls_context(ours, ours).wrap_socket(dial(node.address))
            for connection in (member, dial(node.address), dial(node.http)):
                with connection:
                    with suppress(OSError):
                        connection.sendall(garbage)
                    bytes_until_closed(connection)
    assert_serves(cluster, key)


def test_a_flood_of_slow_connections_is_bounded_and_sent_away(cluster, key):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    targets = [cluster.masters[0], cluster.owners[0]]
    before = [memory_of(node) for node in targets]
    with ExitStack() as stack:
        flood = []
        for address in [each for node in targets for each in (node.address, node.http)] * 2000:
            flood.append(stack.enter_context(dial(address)))
            flood[-1].send(b"\x16\x03\x01\x3f\xff")  # The start of a long TLS record.
        cluster.owners[1].restart()  # A real peer must get in meanwhile.
        wait_until(cluster.owners[1].is_ready, "it has joined")
        assert_serves(cluster, key)
        if "asan" not in str(BIN) and "tsan" not in str(BIN):  # Sanitizers keep what is freed.
            for node, was in zip(targets, before, strict=True):
                assert memory_of(node) - was < 64 * MIB, node.name
        for connection in flood:
            bytes_until_closed(connection)


def test_credentials_are_replaced_in_three_rounds(start_cluster, foreign):
    cluster = start_cluster(owners=3, pool_mib=16)
    cluster.connect(0).put("key", b"value", pin=True)
    folder = cluster.dir / "credentials"
    old = shutil.copytree(folder, cluster.dir / "old")

    def trust_both(role):
        (folder / role / "ca.pem").write_text(
            (old / role / "ca.pem").read_text() + (foreign / role / "ca.pem").read_text()
        )

    def present_new(role):
        for name in ("cert.pem", "key.pem"):
            shutil.copy(foreign / role / name, folder / role)

    def trust_only_new(role):
        shutil.copy(foreign / role / "ca.pem", folder / role)

    for change in (trust_both, present_new, trust_only_new):
        for role in ("master", "owner", "operator"):
            change(role)
        for node in cluster.masters + cluster.owners:
            node.terminate()
            node.restart()
            cluster.tool("wait", node.name)
    assert read(cluster.connect(1), "key") == b"value"
    masters = ["--masters", cluster.masters[0].address, "--timeout", "0.5"]
    assert "TLS" in complaint("poolkv", "status", *masters, "--credentials", old / "operator")
