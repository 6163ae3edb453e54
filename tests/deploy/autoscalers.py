"""Stand-ins for what autoscalers do to nodes that have only DaemonSets' pods."""

from collections.abc import Callable
from dataclasses import dataclass

from harness import wait_until
from nodes import Nodes


@dataclass
class Autoscaler:
    taint: str
    evicts: Callable[[dict], bool]

    def remove(self, nodes: Nodes, names: list[str]) -> None:
        """The machines outlast the pods that are evicted. The cluster autoscaler does not wait for
        those, so with the real one that takes a kubelet which delays the shutdown.
        """
        api = nodes.api
        api.kubectl("taint", "nodes", *names, f"{self.taint}:NoSchedule")

        def to_evict() -> list[dict]:
            pods = api.items("/api/v1/pods")
            return [
                pod for pod in pods if pod["spec"].get("nodeName") in names and self.evicts(pod)
            ]

        for pod in to_evict():
            name, namespace = pod["metadata"]["name"], pod["metadata"]["namespace"]
            eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
            api.call("POST", f"/api/v1/namespaces/{namespace}/pods/{name}/eviction", eviction)
        wait_until(lambda: not to_evict(), "the evicted pods have ended")
        nodes.power_off(names)


def _asks_for_eviction(pod: dict) -> bool:
    annotations = pod["metadata"].get("annotations", {})
    return annotations.get("cluster-autoscaler.kubernetes.io/enable-ds-eviction") == "true"


def _minds_karpenters_taint(pod: dict) -> bool:
    return not any(
        each.get("key", "") in ("", KARPENTER.taint)
        and each.get("effect", "") in ("", "NoSchedule")
        for each in pod["spec"]["tolerations"]
    )


CLUSTER_AUTOSCALER = Autoscaler("ToBeDeletedByClusterAutoscaler", _asks_for_eviction)
KARPENTER = Autoscaler("karpenter.sh/disrupted", _minds_karpenters_taint)
