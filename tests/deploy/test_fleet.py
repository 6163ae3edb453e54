"""One fleet's life on Kubernetes. Each test goes on from where the one before it ended."""

import json
import shlex
import urllib.error
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
import yaml
from autoscalers import CLUSTER_AUTOSCALER, KARPENTER, Autoscaler
from last_release import pack_released_chart

from containers import DIST, built, shell
from control_plane import ControlPlane
from documents import code_blocks
from harness import BIN, PATIENCE, ROOT, wait_until
from nodes import Nodes, Pod
from released import RELEASED_VERSION

MASTERS = [f"poolkv-master-{index}" for index in range(3)]
PODS = "/api/v1/namespaces/poolkv/pods"
NAMESPACE = "--namespace=poolkv"

# Arguments: the socket, what to do, and the names of batches of values.
WORKER = """
import hashlib, os, poolkv, sys, time
socket, task, *batches = sys.argv[1:]
keys = [f"{batch}/{index}" for batch in batches for index in range(24)]
values = {key: hashlib.shake_128(key.encode()).digest(300_000) for key in keys}
with poolkv.connect(socket) as store:
    while True:
        for key, value in values.items():
            if task == "put":
                store.put(key, value, pin=True, timeout=60)
            with store.get(key, timeout=60) as view:
                assert bytes(view) == value, key
        if task != "keep-reading" or os.path.exists("/dev/shm/stop"):
            break
        time.sleep(0.1)
"""


@dataclass
class Fleet:
    api: ControlPlane
    nodes: Nodes
    folder: Path
    socket: str = ""
    batches: int = 0

    def follow(self, heading: str) -> str:
        """Runs a section of the guide."""
        blocks = code_blocks("docs/operating/kubernetes.md", heading)
        script = "".join(text for language, text in blocks if language == "sh")
        environment = self.api.environment | {"PATH": f"{BIN}:{self.api.environment['PATH']}"}
        return shell("bash", "-euc", script, cwd=self.folder, env=environment)

    def take_chart_from(self, folder: Path) -> None:
        link = self.folder / "build" / "dist"
        link.unlink(missing_ok=True)
        link.symlink_to(folder)

    def helm(self, verb: str, *flags: str) -> list[object]:
        return [
            verb,
            "poolkv",
            built("*.tgz"),
            NAMESPACE,
            f"--values={self.folder}/values.yaml",
            *flags,
        ]

    def pods(self, selector: str, path: str = PODS) -> list[Pod]:
        found = self.api.items(f"{path}?labelSelector={selector}")
        return [pod for each in found if (pod := self.nodes.pods.get(each["metadata"]["uid"]))]

    def masters(self) -> list[Pod]:
        return self.pods("app.kubernetes.io/component=master")

    def owners(self) -> list[Pod]:
        return self.pods("app.kubernetes.io/component=owner")

    def keepers(self) -> list[Pod]:
        return self.pods("app.kubernetes.io/component=keeper")

    def engines(self) -> list[Pod]:
        return self.pods("app=vllm", "/api/v1/pods")

    def wait_until_healthy(self) -> None:
        def are_ready() -> bool:
            ready = sum(pod.ready for pod in self.masters() + self.owners())
            return ready == 2 * len(self.nodes.addresses)

        wait_until(are_ready, "each node has a master and an owner that are ready")
        for node in self.nodes.addresses:
            self.masters()[0].exec("poolkv", "wait", node)

    def start_engines(self) -> None:
        """The example's pods, one on each node, without vLLM and as an ordinary user."""
        example = ROOT / "deploy/examples/vllm.yaml"
        self.api.kubectl("apply", "--dry-run=server", "--filename", example)
        deployment = yaml.safe_load(example.read_text())
        deployment["spec"]["replicas"] = 3
        pod = deployment["spec"]["template"]["spec"]
        pod["securityContext"] |= {"runAsUser": 1000, "runAsGroup": 1000}
        (container,) = pod["containers"]
        self.socket = json.loads(container.pop("args")[1])["kv_connector_extra_config"]["socket"]
        container["command"] = ["sleep", "infinity"]
        del container["readinessProbe"]
        self.api.kubectl("apply", "--filename=-", input=json.dumps(deployment))
        wait_until(lambda: sum(pod.ready for pod in self.engines()) == 3, "the engines run")

    def pass_values(self) -> None:
        """One engine saves new values, and every engine reads all that were ever saved."""
        self.wait_until_healthy()
        engines = self.engines()
        engines[self.batches % 3].exec("python", "-c", WORKER, self.socket, "put", self.batches)
        self.batches += 1
        for engine in engines:
            engine.exec("python", "-c", WORKER, self.socket, "get", *range(self.batches))

    @contextmanager
    def engines_reading(self) -> Iterator[None]:
        engines = self.engines()
        command = ("python", "-c", WORKER, self.socket, "keep-reading", *range(self.batches))
        with ThreadPoolExecutor() as threads:
            readers = [threads.submit(engine.exec, *command) for engine in engines]
            try:
                yield
            finally:
                for engine in engines:
                    engine.exec("touch", "/dev/shm/stop", user=0)
        for reader in readers:
            reader.result()
        for engine in engines:
            engine.exec("rm", "/dev/shm/stop", user=0)

    def crash(self, *masters: str, lose_volumes: bool) -> None:
        """The StatefulSet then makes them anew."""
        old = [self.nodes.pod(name) for name in masters]
        if lose_volumes:
            claims = [f"data-{name}" for name in masters]
            self.api.kubectl("delete", "pvc", *claims, NAMESPACE, "--wait=false")
        for pod in old:
            pod.stop(grace_seconds=0)
        for pod in old:
            wait_until(lambda pod=pod: self.nodes.pod(pod.name) is not pod, f"{pod.name} is back")
            assert self.nodes.pod(pod.name).address != pod.address


@pytest.fixture(scope="module")
def fleet(api, nodes, scratch):
    folder = scratch / "operator"
    (folder / "build").mkdir(parents=True)
    ((_, text),) = [
        each
        for each in code_blocks("docs/operating/kubernetes.md", "Create a fleet")
        if each[0] == "yaml"
    ]
    values = yaml.safe_load(text)
    values["owners"]["pool"] = "256Mi"
    (folder / "values.yaml").write_text(yaml.dump(values))

    started = Fleet(api, nodes, folder)
    started.take_chart_from(DIST)
    started.follow("Create a fleet")
    started.start_engines()
    return started


def test_the_guide_founds_a_fleet_that_passes_values(fleet):
    fleet.pass_values()
    assert fleet.masters()[0].exec("poolkv", "status").startswith("Healthy.")
    assert len({pod.spec["nodeName"] for pod in fleet.masters()}) == 3
    assert not any(pod.failures for pod in fleet.nodes.pods.values())


def test_masters_and_owners_have_their_nodes_zones(fleet):
    status = json.loads(fleet.masters()[0].exec("poolkv", "status", "--json"))
    zones = {f"zone-of-{node}" for node in fleet.nodes.addresses}
    assert {master["zone"] for master in status["masters"]} == zones
    assert all(owner["zone"] == f"zone-of-{owner['name']}" for owner in status["owners"])


def test_a_user_outside_the_group_is_kept_from_the_socket(fleet):
    with pytest.raises(AssertionError, match="Permission denied"):
        fleet.engines()[0].exec("poolkv", "get", "0/0", f"--socket={fleet.socket}", groups=(1000,))


def test_a_master_is_replaced_at_a_new_address_with_an_empty_volume(fleet):
    # In the end no founder is left, and no master is where an owner first found it.
    for master in MASTERS:
        fleet.crash(master, lose_volumes=True)
        fleet.pass_values()
        assert "read 0 groups" in fleet.nodes.pod(master).log.read_text()


def test_all_masters_move_at_once_with_their_volumes(fleet):
    fleet.crash(*MASTERS, lose_volumes=False)
    fleet.pass_values()


def test_all_masters_restart_while_one_loses_its_volume(fleet):
    fleet.api.kubectl("delete", "pvc", f"data-{MASTERS[0]}", NAMESPACE, "--wait=false")
    fleet.crash(*MASTERS, lose_volumes=False)
    fleet.pass_values()
    assert "read 0 groups" in fleet.nodes.pod(MASTERS[0]).log.read_text()


def test_masters_that_restart_while_one_stays_away_are_recovered_in_their_pods(fleet):
    *waiting, away = MASTERS
    fleet.api.kubectl("scale", "statefulset/poolkv-master", "--replicas=2", NAMESPACE)
    wait_until(lambda: len(fleet.masters()) == 2, "one has gone")
    fleet.crash(*waiting, lose_volumes=False)

    for pod in map(fleet.nodes.pod, waiting):
        wait_until(lambda pod=pod: f"--without {away}`" in pod.log.read_text(), "it asks for it")
    for pod in map(fleet.nodes.pod, waiting):
        pod.exec("poolkv", "recover", "--data-dir=/var/lib/poolkv/data", f"--without={away}")

    fleet.engines()[0].exec("python", "-c", WORKER, fleet.socket, "put", "later")
    fleet.api.kubectl("scale", "statefulset/poolkv-master", "--replicas=3", NAMESPACE)
    fleet.pass_values()


def test_the_budget_lets_one_master_be_evicted_and_no_second(fleet):
    def evict(name):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        fleet.api.call("POST", f"{PODS}/{name}/eviction", eviction)

    budget = "/apis/policy/v1/namespaces/poolkv/poddisruptionbudgets/poolkv-master"
    wait_until(
        lambda: fleet.api.call("GET", budget)["status"]["disruptionsAllowed"], "it allows one"
    )
    old = fleet.nodes.pod(MASTERS[0])
    evict(MASTERS[0])
    with pytest.raises(urllib.error.HTTPError, match="429"):
        evict(MASTERS[1])
    wait_until(lambda: fleet.nodes.pod(old.name) is not old, "it is back")
    fleet.pass_values()


def test_no_rollout_takes_a_second_master_down(fleet):
    down, needed = fleet.nodes.pod(MASTERS[0]), fleet.nodes.pod(MASTERS[2])
    fleet.api.kubectl("cordon", down.spec["nodeName"])
    fleet.api.kubectl("delete", "pod", down.name, "--now", NAMESPACE)
    wait_until(lambda: down.name in fleet.api.kubectl("get", "pods", NAMESPACE), "it is pending")
    assert f"{down.name} is not ready" in fleet.api.refusal("helm", *fleet.helm("upgrade"))

    # As the StatefulSet's controller does in some versions of Kubernetes.
    fleet.api.kubectl("delete", "pod", needed.name, "--wait=false", NAMESPACE)
    wait_until(lambda: "staying" in needed.log.read_text(), "it stays")
    fleet.engines()[0].exec("python", "-c", WORKER, fleet.socket, "put", "meanwhile")
    assert fleet.nodes.pod(needed.name) is needed

    fleet.api.kubectl("uncordon", down.spec["nodeName"])
    wait_until(lambda: fleet.nodes.pod(needed.name) is not needed, "it is replaced")
    fleet.pass_values()


def test_an_upgrade_replaces_every_pod_and_loses_no_value(fleet):
    old = fleet.masters() + fleet.owners()
    values = yaml.safe_load((fleet.folder / "values.yaml").read_text())
    values["owners"] |= {"pool": "320Mi", "hostNetwork": True, "hostPID": False}
    values["masters"] = {"extraArgs": ["--log-size=64MiB"]}
    (fleet.folder / "values.yaml").write_text(yaml.dump(values))
    with fleet.engines_reading():
        fleet.follow("Upgrade")

    fleet.pass_values()
    assert not set(old) & set(fleet.masters() + fleet.owners())
    status = json.loads(fleet.masters()[0].exec("poolkv", "status", "--json"))
    assert [owner["pool_bytes"] for owner in status["owners"]] == [320 << 20] * 3
    assert not any("moving values" in pod.log.read_text() for pod in old)


def test_owners_that_all_crash_keep_their_pools(fleet):
    old = fleet.owners()
    for pod in old:
        pod.stop(grace_seconds=0)
    wait_until(lambda: not set(old) & set(fleet.owners()), "they have gone")
    fleet.pass_values()


def test_an_owner_whose_node_shuts_down_moves_its_values_away(fleet):
    owner = fleet.owners()[0]
    (keeper,) = [pod for pod in fleet.keepers() if pod.spec["nodeName"] == owner.spec["nodeName"]]
    fleet.api.kubectl("delete", "pod", owner.name, keeper.name, NAMESPACE)
    assert "nothing is left to move" in owner.log.read_text()
    fleet.pass_values()


@pytest.mark.parametrize("scaler", [CLUSTER_AUTOSCALER, KARPENTER], ids=lambda each: each.taint)
def test_a_scale_down_of_both_holders_loses_no_pin(fleet: Fleet, scaler: Autoscaler) -> None:
    """Bug 956."""
    fleet.wait_until_healthy()
    master, stayer = fleet.masters()[0], fleet.owners()[0]
    added = [fleet.nodes.add(), fleet.nodes.add()]
    wait_until(lambda: sum(pod.ready for pod in fleet.owners() + fleet.keepers()) == 10, "they run")
    (writer,) = [pod for pod in fleet.owners() if pod.spec["nodeName"] == added[0]]
    keys = [f"{scaler.taint}/{index}" for index in range(48)]
    writer.exec(
        "sh", "-ec", 'for key; do echo "$key" | poolkv put --pin "$key" -; done', "sh", *keys
    )
    places = writer.exec("sh", "-ec", 'for key; do poolkv where "$key"; done', "sh", *keys)
    assert any(all(name in line for name in added) for line in places.splitlines()), places

    scaler.remove(fleet.nodes, added)
    got = stayer.exec("sh", "-ec", 'for key; do poolkv get "$key" -; done', "sh", *keys)
    assert got.split() == keys
    for name in added:
        master.exec("poolkv", "remove", name)
    fleet.pass_values()


def test_pools_shrink_only_by_drains(fleet: Fleet) -> None:
    fleet.pass_values()
    smaller = "--set=owners.pool=200Mi"
    assert "owners.keepPools=false" in fleet.api.refusal("helm", *fleet.helm("upgrade", smaller))
    fleet.api.helm(*fleet.helm("upgrade", "--wait", smaller, "--set=owners.keepPools=false"))
    fleet.pass_values()
    owners = json.loads(fleet.masters()[0].exec("poolkv", "status", "--json"))["owners"]
    assert [each["pool_bytes"] for each in owners if each["state"] == "live"] == [200 << 20] * 3
    fleet.follow("Upgrade")
    fleet.pass_values()


def test_an_upgrade_whose_drains_time_out_loses_no_value(fleet):
    """The owners are on the nodes' network by now. A repair takes far longer than a restart."""
    for _ in range(4):
        fleet.pass_values()
    values = yaml.safe_load((fleet.folder / "values.yaml").read_text())
    values["owners"] |= {"drainSeconds": 0, "keepPools": False}
    (fleet.folder / "values.yaml").write_text(yaml.dump(values))
    fleet.follow("Upgrade")
    fleet.pass_values()

    old = fleet.owners()
    values["owners"]["extraArgs"] = ["--scrub-rate=16MiB"]
    (fleet.folder / "values.yaml").write_text(yaml.dump(values))
    with fleet.nodes.network.throttled(fleet.nodes.addresses.values(), "8mbit"):
        fleet.follow("Upgrade")

    fleet.pass_values()
    # The first drain moves no bytes, since the other nodes have its values in their caches.
    assert sum("stopping at the --drain-timeout" in pod.log.read_text() for pod in old) >= 2
    assert sum("not ready until" in pod.log.read_text() for pod in fleet.owners()) >= 2


def test_owners_stay_ready_without_their_masters(fleet):
    """Or an upgrade would replace all of them at once."""
    owners = fleet.owners()
    fleet.api.kubectl("scale", "statefulset/poolkv-master", "--replicas=0", NAMESPACE)
    wait_until(lambda: not fleet.masters(), "the masters have gone")
    with pytest.raises(AssertionError, match="gave up waiting"):
        wait_until(lambda: not all(pod.ready for pod in owners), "one is unready", PATIENCE / 6)
    fleet.api.kubectl("scale", "statefulset/poolkv-master", "--replicas=3", NAMESPACE)
    fleet.pass_values()


def mark_unready(fleet, pods):
    """As the node controller does when it has lost touch with their nodes."""
    for pod in pods:
        unready = {"status": {"conditions": [{"type": "Ready", "status": "False"}]}}
        fleet.api.call("PATCH", f"{PODS}/{pod.name}/status", unready)


def test_a_restart_replaces_unready_owners_one_at_a_time(fleet):
    old = fleet.owners()
    mark_unready(fleet, old)
    fleet.api.kubectl("rollout", "restart", "daemonset/poolkv-owner", NAMESPACE)
    wait_until(lambda: set(fleet.owners()) - set(old), "one has a successor")
    stopped = sum("moving values" in pod.log.read_text() for pod in old)
    fleet.api.kubectl("rollout", "status", "daemonset/poolkv-owner", NAMESPACE)
    fleet.pass_values()
    assert stopped == 1


def test_an_upgrade_that_replaces_all_owners_at_once_loses_no_value(fleet):
    old = fleet.owners()
    mark_unready(fleet, old)
    upgrade = fleet.helm("upgrade", "--set=owners.extraArgs={--scrub-rate=32MiB}")
    assert "3 owners are not ready" in fleet.api.refusal("helm", *upgrade)

    with fleet.nodes.network.throttled(fleet.nodes.addresses.values(), "8mbit"):
        fleet.api.helm(*upgrade, "--set=owners.replaceUnready=true")
        wait_until(lambda: all("moving values" in pod.log.read_text() for pod in old), "all stop")
        wait_until(lambda: any("staying beyond" in pod.log.read_text() for pod in old), "one stays")
    fleet.api.kubectl("rollout", "status", "daemonset/poolkv-owner", NAMESPACE)
    assert not set(old) & set(fleet.owners())
    fleet.pass_values()


def test_an_owner_refuses_a_pool_beyond_its_containers_limit(fleet):
    with pytest.raises(AssertionError, match=r"the cgroup .* give a smaller --pool"):
        flags = "--name=x --masters=127.0.0.1:1 --listen=127.0.0.1:0 --http=127.0.0.1:0 --pool=2GiB"
        fleet.owners()[0].exec("poolkv-owner", "--socket=/run/poolkv/x.sock", *shlex.split(flags))


def test_no_upgrade_rollback_or_new_install_founds_it_again(fleet):
    def refusal(*arguments):
        return fleet.api.refusal("helm", *arguments)

    old = fleet.masters() + fleet.owners()
    assert "founded only once" in refusal(*fleet.helm("upgrade", "--set=founding=true"))
    assert "never-roll-back-to-the-founding" in refusal("rollback", "poolkv", 1, NAMESPACE)
    fleet.api.helm("rollback", "poolkv", NAMESPACE)
    fleet.pass_values()
    assert set(old) == set(fleet.masters() + fleet.owners())
    assert "Terminating" not in fleet.api.kubectl("get", "pvc", NAMESPACE)

    fleet.api.helm("uninstall", "poolkv", NAMESPACE, "--wait")
    assert "still keep its values" in refusal(*fleet.helm("install"))
    fleet.api.kubectl("delete", "pods", "--all", "--now", NAMESPACE)
    assert "founded already" in refusal(*fleet.helm("install", "--set=founding=true"))
    fleet.api.helm(*fleet.helm("install", "--wait"))
    fleet.batches = 0  # They ended with the owners.
    fleet.pass_values()
    assert not set(old) & set(fleet.masters() + fleet.owners())
    assert all("read 49 groups" in pod.log.read_text() for pod in fleet.masters())


def test_masters_that_have_all_lost_their_volumes_wait_until_the_fleet_is_founded_anew(fleet):
    fleet.crash(*MASTERS, lose_volumes=True)
    for master in map(fleet.nodes.pod, MASTERS):
        wait_until(lambda pod=master: "read 0 groups" in pod.log.read_text(), "it runs, empty")
    with pytest.raises(AssertionError, match="gave up waiting"):
        wait_until(lambda: any(pod.ready for pod in fleet.masters()), "one is ready", PATIENCE / 6)

    fleet.follow("Start afresh")
    fleet.batches = 0
    fleet.pass_values()


def test_a_fleet_of_the_last_release_is_upgraded_and_taken_back(
    fleet: Fleet, tmp_path: Path
) -> None:
    def old_pods() -> list[Pod]:
        pods = fleet.masters() + fleet.owners()
        return [pod for pod in pods if RELEASED_VERSION in pod.spec["containers"][0]["image"]]

    fleet.take_chart_from(pack_released_chart(tmp_path))
    fleet.follow("Start afresh")
    fleet.take_chart_from(DIST)
    fleet.batches = 0
    fleet.pass_values()
    assert len(old_pods()) == 6

    with fleet.engines_reading():
        fleet.follow("Upgrade")
        fleet.pass_values()
        assert not old_pods()
        fleet.api.helm("rollback", "poolkv", NAMESPACE, "--wait")
        fleet.pass_values()
        assert len(old_pods()) == 6
        fleet.follow("Upgrade")
        assert "No upgrade is under way" in fleet.masters()[0].exec("poolkv", "upgrade", "finish")

    fleet.pass_values()
    assert not old_pods()


def test_a_new_node_takes_an_owner_and_a_further_master(fleet):
    fleet.nodes.add()
    fleet.api.helm(*fleet.helm("upgrade", "--set=masters.count=4"))
    name = "poolkv-master-3"
    wait_until(lambda: fleet.nodes.pod(name), "its pod is placed")
    address = f"{name}.poolkv-master.poolkv.svc.cluster.local.:7100"
    fleet.nodes.pod(MASTERS[0]).exec("poolkv", "add-master", name, address)
    for workload in ("statefulset/poolkv-master", "daemonset/poolkv-owner"):
        fleet.api.kubectl("rollout", "status", workload, NAMESPACE)

    fleet.pass_values()
    status = json.loads(fleet.masters()[0].exec("poolkv", "status", "--json"))
    assert sorted(master["name"] for master in status["masters"]) == [*MASTERS, name]
