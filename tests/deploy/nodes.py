"""Stands in for kubelets, a volume provisioner, the pods' network and their name server.

It runs whatever pods the real scheduler has placed, from their specifications in the API server.
Memory limits are shown to a container as its cgroup's files, and are not enforced. There is no
seccomp, and no probe but that of readiness.
"""

from __future__ import annotations

import itertools
import logging
import math
import os
import re
import shutil
import signal
import threading
import time
import urllib.error
import urllib.request
from base64 import b64decode
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from functools import reduce
from pathlib import Path

from containers import Container, Image, Sandbox, shell
from control_plane import UNVERIFIED, ControlPlane

_POLL = 0.25
_UNITS = {"Mi": 1 << 20, "Gi": 1 << 30}


class Network:
    """A bridge. No address is given twice, so a pod that is made anew has always moved."""

    def __init__(self) -> None:
        self._numbers = itertools.count(2)
        shell("ip", "link", "set", "lo", "up")
        shell("ip", "link", "add", "pods", "up", "type", "bridge")
        shell("ip", "address", "add", "10.244.0.1/24", "dev", "pods")
        shell("mount", "--mkdir", "--types", "tmpfs", "tmpfs", "/run/netns")

    def add_host(self) -> str:
        """Gives its address, which is also the name of its namespace."""
        number = next(self._numbers)
        address, link = f"10.244.0.{number}", f"veth{number}"
        shell("ip", "netns", "add", address)
        shell("ip", "link", "add", link, "type", "veth", "peer", "eth0", "netns", address)
        shell("ip", "link", "set", link, "master", "pods", "up")
        inside = f"link set lo up\nlink set eth0 up\naddress add {address}/24 dev eth0\n"
        shell("ip", "-netns", address, "-batch", "-", input=inside)
        return address

    @contextmanager
    def throttled(self, addresses: Iterable[str], rate: str) -> Iterator[None]:
        """What each of those hosts receives."""
        links = [f"veth{address.split('.')[-1]}" for address in addresses]
        for link in links:
            limit = f"tbf rate {rate} burst 64k latency 20ms"
            shell("tc", "qdisc", "add", "dev", link, "root", *limit.split())
        try:
            yield
        finally:
            for link in links:
                shell("tc", "qdisc", "del", "dev", link, "root")

    def remove_host(self, address: str) -> None:
        """Packets to it are then lost without an answer."""
        shell("ip", "link", "delete", f"veth{address.split('.')[-1]}")


class Nodes:
    def __init__(self, api: ControlPlane, network: Network, images: dict[str, Image], folder: Path):
        self.api, self.network, self.images, self.folder = api, network, images, folder
        self.addresses: dict[str, str] = {}  # By name.
        self.hosts_file = folder / "hosts"
        self.hosts_file.touch()
        self.pods: dict[str, Pod] = {}  # By uid, including those that have ended.
        for _ in range(3):
            self.add()
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def add(self) -> str:
        name = f"node-{len(self.addresses)}"
        self.addresses[name] = self.network.add_host()
        room = {"cpu": "64", "memory": "512Gi", "pods": "100", "nvidia.com/gpu": "1"}
        status = {"capacity": room, "conditions": [{"type": "Ready", "status": "True"}]}
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": f"zone-of-{name}"}
        metadata = {"name": name, "labels": labels}
        self.api.call("POST", "/api/v1/nodes", {"metadata": metadata, "status": status})
        return name

    def power_off(self, names: list[str]) -> None:
        """For good, and with no signal to their pods, as under a kubelet's default settings."""
        pods = [pod for pod in [*self.pods.values()] if pod.spec["nodeName"] in names]
        for pod in pods:
            pod.stop(grace_seconds=0)
        for pod in pods:
            pod.kill()
        for name in names:
            self.api.call("DELETE", f"/api/v1/nodes/{name}")
            self.network.remove_host(self.addresses.pop(name))

    def pod(self, name: str) -> Pod | None:
        """The newest of that name."""
        return next((pod for pod in [*self.pods.values()][::-1] if pod.name == name), None)

    def close(self) -> None:
        self._closing.set()
        self._thread.join()
        for pod in self.pods.values():
            pod.kill()

    def _run(self) -> None:
        while not self._closing.wait(_POLL):
            self._provision_volumes()
            self._publish_names()
            placed = self.api.items("/api/v1/pods?fieldSelector=spec.nodeName!=")
            current = {each["metadata"]["uid"]: each for each in placed}
            for uid in current.keys() - self.pods.keys():
                self.pods[uid] = Pod(self, current[uid])
            for uid, pod in self.pods.items():
                if uid not in current:
                    pod.kill()
                elif "deletionTimestamp" in current[uid]["metadata"]:
                    pod.stop(current[uid]["metadata"]["deletionGracePeriodSeconds"])

    def _provision_volumes(self) -> None:
        for claim in self.api.items("/api/v1/persistentvolumeclaims"):
            reference = {key: claim["metadata"][key] for key in ("namespace", "name", "uid")}
            folder = self.folder / "volumes" / reference["uid"]
            if not folder.exists():
                (folder / "lost+found").mkdir(0o700, parents=True)
                spec = {"claimRef": reference, "hostPath": {"path": str(folder)}}
                spec["accessModes"] = claim["spec"]["accessModes"]
                spec["capacity"] = claim["spec"]["resources"]["requests"]
                volume = {"metadata": {"name": reference["uid"]}, "spec": spec}
                self.api.call("POST", "/api/v1/persistentvolumes", volume)

    def _publish_names(self) -> None:
        lines = []
        for group in self.api.items("/apis/discovery.k8s.io/v1/endpointslices"):
            service = group["metadata"]["labels"]["kubernetes.io/service-name"]
            domain = f"{service}.{group['metadata']['namespace']}.svc.cluster.local."
            for each in group["endpoints"] or []:
                if each["conditions"]["ready"] and "hostname" in each:
                    lines.append(f"{each['addresses'][0]} {each['hostname']}.{domain}\n")
        if self.hosts_file.read_text() != "".join(lines):
            self.hosts_file.write_text("".join(lines))


class Pod:
    """It has one container, after its init containers."""

    def __init__(self, nodes: Nodes, description: dict) -> None:
        self._nodes, self._metadata, self.spec = nodes, description["metadata"], description["spec"]
        self.name = self._metadata["name"]
        self._namespace = f"/api/v1/namespaces/{self._metadata['namespace']}"
        self._folder = nodes.folder / "pods" / f"{self.name}-{self._metadata['uid']}"
        self._folder.mkdir(parents=True)
        self._security = self.spec["securityContext"]
        on_host = self.spec.get("hostNetwork")
        self.address = (
            nodes.addresses[self.spec["nodeName"]] if on_host else nodes.network.add_host()
        )
        self.log = self._folder / "log"
        self.log.touch()
        self.ready = False
        self.failures: list[int] = []  # The exit statuses of containers that ended unasked.
        self._kill_at: float | None = None
        self._status: object = None
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def exec(self, *argv: object, **changes) -> str:
        return replace(self._sandbox(self.spec["containers"][0]), **changes).run(*argv)

    def stop(self, grace_seconds: float) -> None:
        """A later call can only bring the end forward."""
        self._kill_at = min(self._kill_at or math.inf, time.monotonic() + grace_seconds)

    def kill(self) -> None:
        self._kill_at = time.monotonic()
        self._thread.join()

    def _run(self) -> None:
        (main,) = self.spec["containers"]
        self._volumes = {each["name"]: self._prepare(each) for each in self.spec.get("volumes", [])}
        self._report("Pending")
        for container in self.spec.get("initContainers", []):
            while not self._kill_at and self._run_container(container, "Pending") != 0:
                time.sleep(1)
        while not self._kill_at:
            status = self._run_container(main, "Running")
            if self.spec["restartPolicy"] == "Never":
                self._report("Failed" if status else "Succeeded")
                while not self._kill_at:
                    time.sleep(_POLL)
            time.sleep(0 if self._kill_at else 1)
        logging.info("%s at %s:\n%s", self.name, self.address, self.log.read_text()[-3000:])
        if not self.spec.get("hostNetwork"):
            self._nodes.network.remove_host(self.address)
        only_this = {"gracePeriodSeconds": 0, "preconditions": {"uid": self._metadata["uid"]}}
        self._tell("DELETE", "", only_this)

    def _run_container(self, spec: dict, phase: str) -> int:
        sandbox = self._sandbox(spec)
        argv = [
            re.sub(r"\$\((\w+)\)", lambda name: sandbox.environment[name[1]], each)
            for each in spec["command"] + spec.get("args", [])
        ]
        container, asked, failures = Container(sandbox, argv, self.log), False, 0
        threshold = spec.get("readinessProbe", {}).get("failureThreshold", 1)
        while (status := container.process.poll()) is None:
            if self._kill_at is None:
                failures = 0 if phase == "Running" and self._passes_probes(spec) else failures + 1
                self._report(phase, failures == 0 or (self.ready and failures < threshold))
            elif time.monotonic() >= self._kill_at:
                container.signal(signal.SIGKILL)
            elif not asked:
                container.signal(signal.SIGTERM)
                asked = True
            time.sleep(_POLL)
        self._report(phase)
        if status and not self._kill_at:
            self.failures.append(status)
        return status

    def _passes_probes(self, spec: dict) -> bool:
        ports = {port["name"]: port["containerPort"] for port in spec.get("ports", [])}
        try:
            for kind in spec.keys() & {"startupProbe", "livenessProbe", "readinessProbe"}:
                get = spec[kind]["httpGet"]
                url = f"{get['scheme']}://{self.address}:{ports[get['port']]}{get['path']}"
                timeout = spec[kind]["timeoutSeconds"]
                urllib.request.urlopen(url, timeout=timeout, context=UNVERIFIED).close()
        except OSError:
            return False
        return True

    def _report(self, phase: str, ready: bool = False) -> None:
        if self._status != (phase, ready):
            self._status, self.ready = (phase, ready), ready
            now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
            conditions = [{"type": "Ready", "status": str(ready), "lastTransitionTime": now}]
            status = {"phase": phase, "podIP": self.address, "conditions": conditions}
            only_this = {"uid": self._metadata["uid"]}
            self._tell("PATCH", "/status", {"metadata": only_this, "status": status})

    def _tell(self, method: str, part: str, body: dict) -> None:
        with suppress(urllib.error.HTTPError):  # The pod has been deleted meanwhile.
            self._nodes.api.call(method, f"{self._namespace}/pods/{self.name}{part}", body)

    def _prepare(self, volume: dict) -> Path:
        api = self._nodes.api
        if host := volume.get("hostPath"):
            assert host["type"] == "DirectoryOrCreate"
            folder = self._nodes.folder / self.spec["nodeName"] / host["path"].lstrip("/")
            folder.mkdir(0o755, parents=True, exist_ok=True)
            return folder
        if claim := volume.get("persistentVolumeClaim"):
            bound = api.call(
                "GET", f"{self._namespace}/persistentvolumeclaims/{claim['claimName']}"
            )
            folder = self._nodes.folder / "volumes" / bound["spec"]["volumeName"]
        else:
            folder = self._folder / volume["name"]
            folder.mkdir()
        group = self._security.get("fsGroup", 0)
        shutil.chown(folder, 0, group)
        folder.chmod(0o2775)
        if secret := volume.get("secret"):
            files = api.call("GET", f"{self._namespace}/secrets/{secret['secretName']}")["data"]
            for name, content in files.items():
                (folder / name).write_bytes(b64decode(content))
                os.chmod(folder / name, secret["defaultMode"])
        return folder

    def _sandbox(self, spec: dict) -> Sandbox:
        security = self._security | spec.get("securityContext", {})
        assert security.get("runAsUser") or not security.get("runAsNonRoot")
        groups = [security.get("runAsGroup", 0), *security.get("supplementalGroups", [])]
        mounts = [(self._nodes.hosts_file, "/etc/hosts", True)]
        mounts.append((self._cgroup(spec), "/sys/fs/cgroup", True))
        for each in spec.get("volumeMounts", []):
            mounts.append((self._volumes[each["name"]], each["mountPath"], "readOnly" in each))
        return Sandbox(
            self._nodes.images[spec["image"]],
            {each["name"]: self._value_of(each) for each in spec.get("env", [])},
            mounts,
            network=self.address,
            user=security.get("runAsUser", 0),
            groups=(*groups, security.get("fsGroup", groups[0])),
            capabilities=security.get("capabilities", {}).get("add", ()),
            read_only=security.get("readOnlyRootFilesystem", False),
            host_pid=self.spec.get("hostPID", False),
            has_init=self.spec.get("shareProcessNamespace", False),
        )

    def _cgroup(self, spec: dict) -> Path:
        folder = self._folder / f"cgroup-{spec['name']}"
        folder.mkdir(exist_ok=True)
        if limit := spec["resources"].get("limits", {}).get("memory"):
            (folder / "memory.max").write_text(str(int(limit[:-2]) * _UNITS[limit[-2:]]))
        return folder

    def _value_of(self, variable: dict) -> str:
        if "value" in variable:
            return variable["value"]
        path = variable["valueFrom"]["fieldRef"]["fieldPath"]
        if label := re.fullmatch(r"metadata\.labels\['(.+)'\]", path):
            return self._metadata["labels"].get(label[1], "")
        fields = {"metadata": self._metadata, "spec": self.spec, "status": {"podIP": self.address}}
        return reduce(dict.get, path.split("."), fields)
