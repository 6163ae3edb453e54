"""What the chart renders, and what it refuses before any pod is made."""

import json
import re

import pytest
import yaml

from containers import built, shell
from control_plane import TOOLS
from harness import ROOT, output_of

IMAGE = "--set=image.repository=registry.example.com/poolkv"
KEEPERS = "poolkv-keeper"


@pytest.fixture
def namespace(api, request):
    name = re.sub("[^a-z]+", "-", request.node.name)[-60:].strip("-")
    api.kubectl("create", "namespace", name)
    return f"--namespace={name}"


def render(api, *flags):
    text = api.helm("template", "poolkv", built("*.tgz"), IMAGE, *flags)
    made = [each for each in yaml.safe_load_all(text) if each["metadata"]["name"] != KEEPERS]
    return {each["kind"]: each for each in made}


def install_refusal(api, namespace, *flags):
    message = api.refusal("helm", "install", "poolkv", built("*.tgz"), namespace, IMAGE, *flags)
    assert not api.kubectl("get", "pods,pvc,statefulsets,daemonsets", namespace, "--output=name")
    return message


def add_credentials(api, namespace, folder, *roles):
    output_of("poolkv", "credentials", folder / "fleet")
    for role in roles:
        source = f"--from-file={folder}/fleet/{role}"
        api.kubectl("create", "secret", "generic", f"poolkv-{role}", source, namespace)


@pytest.mark.parametrize(
    "values, advice",
    [
        ("image.repository=", "run `make image`"),
        ("owners.pool=64GB", "such as 64Gi"),
        ("owners.pool=64", "such as 64Gi"),
        ("owners.pool=64Gi,owners.memoryLimit=32Gi", "give at least 70464Mi"),
        ("owners.pool=64Gi,owners.memoryLimit=68Gi", "give at least"),  # An owner needs 70,193 MiB.
        ("owners.pool=1Gi,owners.memoryLimit=1700Mi", "give at least"),  # And here 1,845.
        ("owners.pool=64Gi,owners.memoryLimit=64Gi", "choose a smaller owners.pool"),
        ("owners.dataCipher=gcm", "dataCipher"),
        ("owners.cards={eth1}", "only with owners.hostNetwork"),
        ("owners.socketFolder=/run", "such as /run/poolkv"),
        ("owners.disk.size=1TB", "owners.disk.size is 1TB"),
        ("owners.disk.size=1Ti,owners.disk.folder=/mnt", "such as /mnt/ssd/poolkv"),
        ("owners.disk.size=1Ti,owners.disk.folder={/a/poolkv,/b}", "such as /mnt/ssd/poolkv"),
        ("owners.tolerations[0].operator=Exists", "name the key of each taint"),
        (
            "owners.tolerations[0].key=ToBeDeletedByClusterAutoscaler",
            "without their owners' drains",
        ),
        ("owners.pools=1Gi", "'pools' not allowed"),
        ("masters.count=0", "'/masters/count': minimum: got 0, want 1"),
        ("fleet.replicas=5", "'/fleet/replicas': maximum: got 5, want 4"),
        ("founding=true,masters.count=8,fleet.shardReplicas=5", "or at least 7"),
        ("founding=no", "'/founding': got string, want boolean"),
        ("monitoring.enabled=true", "needs the Prometheus Operator"),
    ],
)
def test_bad_values_are_refused(api, values, advice):
    assert advice in api.refusal("helm", "template", built("*.tgz"), IMAGE, f"--set={values}")


def test_missing_credentials_are_refused(api, namespace, tmp_path):
    advice = "create secret generic poolkv-{0} --from-file fleet/{0}"
    assert advice.format("master") in install_refusal(api, namespace, "--set=founding=true")
    add_credentials(api, namespace, tmp_path, "master")
    assert advice.format("owner") in install_refusal(api, namespace, "--set=founding=true")

    partial = f"--from-file={tmp_path}/fleet/owner/ca.pem"
    api.kubectl("create", "secret", "generic", "poolkv-owner", partial, namespace)
    assert advice.format("owner") in install_refusal(api, namespace, "--set=founding=true")


def test_a_fleet_is_not_founded_unasked(api, namespace, tmp_path):
    add_credentials(api, namespace, tmp_path, "master", "owner")
    assert "install with --set founding=true" in install_refusal(api, namespace)


def test_a_release_either_formats_or_serves_even_without_a_cluster_to_ask(api):
    assert render(api, "--set=founding=true").keys() == {"PersistentVolumeClaim", "Pod"}
    assert "--format" not in json.dumps(render(api))


def test_the_memory_limit_counts_the_pool(api):
    owners = render(api, "--set=owners.pool=64Gi")["DaemonSet"]
    (owner,) = owners["spec"]["template"]["spec"]["containers"]
    assert "--pool=65536MiB" in owner["command"]
    assert owner["resources"]["limits"] == {"memory": f"{(64 + 4 + 1) * 1024}Mi"}


def test_an_owner_gets_a_folder_of_its_node_as_its_disk_and_memory_for_its_records(api) -> None:
    assert "disk" not in json.dumps(render(api)["DaemonSet"])
    values = "--set=owners.pool=64Gi,owners.disk.size=512Gi,owners.disk.folder=/mnt/poolkv"
    pod = render(api, values)["DaemonSet"]["spec"]["template"]["spec"]
    (owner,) = pod["containers"]
    flags = {"--disk=/var/cache/poolkv", "--disk-size=524288MiB", "--disk-write-limit=256MiB"}
    assert flags <= {*owner["command"]}
    assert {"name": "disk", "mountPath": "/var/cache/poolkv"} in owner["volumeMounts"]
    assert pod["volumes"][0]["hostPath"]["path"] == "/mnt/poolkv"
    assert pod["initContainers"][1]["command"] == ["chown", "poolkv", "/var/cache/poolkv"]
    assert owner["resources"]["limits"] == {"memory": f"{(64 + 4 + 1 + 1) * 1024}Mi"}


def test_an_owner_gets_a_folder_on_each_drive(api) -> None:
    values = "--set=owners.disk.size=512Gi,owners.disk.folder={/a/poolkv,/b/poolkv}"
    pod = render(api, values)["DaemonSet"]["spec"]["template"]["spec"]
    (owner,) = pod["containers"]
    assert {"--disk=/var/cache/poolkv", "--disk=/var/cache/poolkv-1"} <= {*owner["command"]}
    assert {"name": "disk-1", "mountPath": "/var/cache/poolkv-1"} in owner["volumeMounts"]
    assert [each["hostPath"]["path"] for each in pod["volumes"][:2]] == ["/a/poolkv", "/b/poolkv"]
    assert pod["initContainers"][2]["command"] == ["chown", "poolkv", "/var/cache/poolkv-1"]


def test_nodes_with_the_label_get_a_cache_only_owner_and_nothing_else(api) -> None:
    label = "--set=owners.cacheOnly.nodeLabel=example.com/router"
    made = yaml.safe_load_all(api.helm("template", "poolkv", built("*.tgz"), IMAGE, label))
    pods = [each["spec"]["template"]["spec"] for each in made if each["kind"] == "DaemonSet"]
    assert len(pods) == 3
    for pod in pods:
        is_cache_only = {"--cache-only", "--pool=256MiB"} <= {*pod["containers"][0]["command"]}
        operator = "Exists" if is_cache_only else "DoesNotExist"
        nodes = pod["affinity"]["nodeAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
        assert nodes["nodeSelectorTerms"] == [
            {"matchExpressions": [{"key": "example.com/router", "operator": operator}]}
        ]


@pytest.mark.parametrize("host_pid", ["true", "false"])
def test_an_owner_is_never_process_1(api, host_pid: str) -> None:
    pod = render(api, f"--set=owners.hostPID={host_pid}")["DaemonSet"]["spec"]["template"]["spec"]
    assert pod["hostPID"] != pod["shareProcessNamespace"]


def test_a_node_short_of_memory_kills_workers_before_the_owner(api) -> None:
    pod = render(api)["DaemonSet"]["spec"]["template"]["spec"]
    assert pod["priorityClassName"] == "system-node-critical"


def test_a_node_that_goes_stops_the_keeper_with_its_owner_and_gives_time_for_the_drain(api) -> None:
    """The kubelet and Karpenter stop the pods of one priority together."""
    made = yaml.safe_load_all(api.helm("template", "poolkv", built("*.tgz"), IMAGE))
    keeper, owner = [each["spec"]["template"] for each in made if each["kind"] == "DaemonSet"]
    assert keeper["metadata"]["annotations"] == owner["metadata"]["annotations"]
    for field in ("priorityClassName", "tolerations"):
        assert keeper["spec"][field] == owner["spec"][field]
    assert "--drain-timeout=60s" in owner["spec"]["containers"][0]["command"]
    assert owner["spec"]["terminationGracePeriodSeconds"] > 60


def test_monitoring_has_the_alerts_and_the_dashboard_and_finds_both_daemons(api):
    made = render(api, "--set=monitoring.enabled=true", "--api-versions=monitoring.coreos.com/v1")
    alerts = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    assert made["PrometheusRule"]["spec"] == yaml.safe_load(alerts)
    dashboard = (ROOT / "deploy/grafana/dashboard.json").read_text()
    assert made["ConfigMap"]["data"]["poolkv.json"] == dashboard

    monitor = made["PodMonitor"]["spec"]
    for kind in ("StatefulSet", "DaemonSet"):
        pod = made[kind]["spec"]["template"]
        labels = pod["metadata"]["labels"]
        assert monitor["selector"]["matchLabels"].items() <= labels.items()
        assert f'job="{labels[monitor["jobLabel"]]}"' in alerts
        ports = [port["name"] for port in pod["spec"]["containers"][0]["ports"]]
        assert monitor["podMetricsEndpoints"][0]["port"] in ports


def test_the_workflow_is_well_formed():
    shell(TOOLS / "actionlint", *ROOT.glob(".github/workflows/*.yml"))


def test_owners_are_given_their_cards(api):
    assert "--cards" not in json.dumps(render(api))
    chosen = render(api, "--set=owners.cards={eth1,eth2},owners.hostNetwork=true")
    assert "--cards=eth1,eth2" in json.dumps(chosen)


def test_owners_keep_values_in_tls_only_if_that_is_chosen(api):
    assert "--data-cipher" not in json.dumps(render(api))  # An earlier image would refuse it.
    assert "--data-cipher=tls" in json.dumps(render(api, "--set=owners.dataCipher=tls"))
