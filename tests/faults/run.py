"""One scenario on one machine, from an empty folder to a complete record."""

import contextlib
import json
import signal
from pathlib import Path

from faults.inject import sandbox
from faults.inject.cluster import Cluster
from faults.inject.rig import Rig
from faults.record import audit, sentry
from faults.record.log import Log
from faults.record.store import RecordedStore
from faults.record.tool import noting_if_stuck, wait_for
from faults.record.workloads import FURTHER_KEYS, TENANTS, USUAL_KEYS
from faults.scenarios import Scenario

OWN_TIMEOUT = 1


def start_workers(cluster: Cluster, scenario: Scenario, record: Path, seed: int):
    for crew in scenario.crews:
        flags = ["--workload", crew.workload, "--threads", crew.threads, "--pause", crew.pause]
        for owner in cluster.owners * crew.per_owner:
            cluster.add_worker(owner, *flags, "--seed", seed, released=crew.released)

    def complaint():
        logs = (path.read_text() for path in record.glob("o*w*.jsonl"))
        busy = sum('"return"' in log.partition('"started"')[2] for log in logs)
        return busy < len(cluster.workers) and f"only {busy} are at work"

    wait_for("the workers", complaint)


def stop_workers(cluster: Cluster):
    for worker in cluster.workers:
        worker.signal(signal.SIGTERM)
    for worker in cluster.workers:
        worker.await_exit()


@contextlib.contextmanager
def keeping_evidence(cluster: Cluster, record: Path):
    try:
        yield
    finally:
        (record / "status.json").write_text(json.dumps(cluster.tool.status(), indent=1))
        for daemon in cluster.daemons:
            (record / f"{daemon.name}.metrics").write_text(daemon.page("/metrics") or "")


def exercise(cluster: Cluster, scenario: Scenario, record: Path, seed: int, seconds: float):
    stores = [
        RecordedStore(owner.socket, Log(record, owner.name), OWN_TIMEOUT)
        for owner in cluster.owners
    ]
    audit.write_setup(stores[0], cluster.shape.replicas)
    for name, keys in TENANTS.items() if scenario.has_tenants else ():
        audit.write_setup(stores[0].in_namespace(name), cluster.shape.replicas, keys)
    audit.await_service(stores[0])
    start_workers(cluster, scenario, record, seed)
    rig = Rig(cluster, Log(record, "faults"), stores, seed)
    with contextlib.ExitStack() as stack:
        if scenario.has_sentry:
            stack.enter_context(sentry.watching(cluster.tool, rig.stores_in_service, rig.log))
        scenario.run(rig, seconds)
    stop_workers(cluster)
    if scenario.has_tenants:
        audit.audit_tenants(stores)
    further = [key for crew in scenario.crews for key in FURTHER_KEYS.get(crew.workload, [])]
    audit.audit(stores, cluster.tool, cluster.shape.replicas, USUAL_KEYS + further)


def run(scenario: Scenario, programs: Path, record: Path, seed: int, seconds: float):
    sandbox.enter()
    log = Log(record, "operator")
    with sandbox.scratch() as scratch, noting_if_stuck(log), contextlib.ExitStack() as at_end:
        cluster = Cluster(scenario.shape, programs, record, scratch)
        at_end.callback(cluster.kill)
        with keeping_evidence(cluster, record), noting_if_stuck(log):
            cluster.start()
            at_end.enter_context(cluster.tool.following_events(log))
            # Also in a run that is cut short, or its last not-founds would lack their evictions.
            at_end.callback(cluster.kill_workers)
            exercise(cluster, scenario, record, seed, seconds)
