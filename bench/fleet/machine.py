"""One machine's part of a plan: its daemon, its workers, and a record of both."""

import argparse
import contextlib
import csv
import json
import lzma
import os
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from bench.fleet import meters
from bench.fleet.plans import ZONES, Job, Plan, write_stampedes
from bench.fleet.probes import Address, Probes, hashed_mb_per_core_second, in_background

Record = dict[str, Any]

SAMPLE_SECONDS = 2
POLL_SECONDS = 0.2
RATE_SECONDS = 2
LONGEST_OVERRUN = 30


def address_of(text: str, ports_beyond: int = 0) -> Address:
    host, _, port = text.rpartition(":")
    return socket.gethostbyname(host), int(port) + ports_beyond


def to_three_digits(number: float) -> int:
    """A fleet's records compress to half."""
    return int(float(f"{number:.3g}"))


class Machine:
    def __init__(self, options: argparse.Namespace, plan: Plan) -> None:
        self.options, self.plan = options, plan
        self.role, self.index = options.role, options.index
        self.name = f"{self.role}{self.index}"
        self.folder: Path = options.dir
        self.own: str = (options.hosts if self.role == "host" else options.masters)[self.index]
        self.port = address_of(self.own)[1]
        self.http_port = self.port + 2
        self.outages = plan.outages_of(self.role, self.index)
        self.joins_at = next((each.end for each in self.outages if each.begin == 0), 0)
        self.has_daemon = options.store.startswith("poolkv")  # A replay starts its own memcached.
        self.daemon: subprocess.Popen[bytes] | None = None
        self.replays: list[subprocess.Popen[bytes]] = []
        self.threads = meters.ThreadTimes()
        self.record: Record = {"role": self.role, "index": self.index, "cores": os.cpu_count()}
        self.record |= {"plan": options.plan, "shorten": options.shorten}
        host = self.own.rpartition(":")[0]
        self.record["sharers"] = max(1, sum(each.startswith(f"{host}:") for each in options.hosts))
        self.record |= {"starts": [], "samples": [], "metrics": [], "statuses": []}

    def now(self) -> float:
        return time.time() - float(self.options.start_at)

    def sleep_until(self, then: float) -> None:
        time.sleep(max(0, then - self.now()))

    def run(self) -> None:
        self.folder.mkdir(mode=0o755, parents=True)
        probes = Probes((self.options.bind, self.port + 1), self.now)
        hosts = [address_of(host, 1) for host in self.options.hosts]
        others = hosts[self.index + 1 :] + hosts[: self.index]
        self.record["hashed_mb_per_second"] = hashed_mb_per_core_second()
        try:
            if self.role == "master":
                subprocess.run([*self.master_command(), "--format"], check=True)
            else:
                self.replays = [self.start_replay(*each) for each in enumerate(self.plan.jobs)]
            in_background(probes.ping_in_turn, others)
            if self.role == "host":
                self.sleep_until(-2 * RATE_SECONDS)
                self.record["bytes_per_second"] = probes.bytes_per_second(others[0], RATE_SECONDS)
            self.follow_plan()
        finally:
            self.kill_daemon()
            for replay in self.replays:
                replay.kill()
        self.add_requests()
        self.add_warnings()
        trips = [(int(at), to_three_digits(took * 1e6)) for at, took in probes.round_trips[::4]]
        self.record["round_trips"] = list(zip(*trips, strict=True))
        text = json.dumps(self.record, separators=(",", ":"))
        (self.options.out / f"{self.name}.json.xz").write_bytes(lzma.compress(text.encode()))

    def follow_plan(self) -> None:
        for watch in (self.sample, self.sample_metrics, self.note_milestones):
            in_background(watch)
        if self.name == "master0":
            in_background(self.sample_status)
        if self.has_daemon:
            self.sleep_until(self.joins_at)
            self.start_daemon()
        for outage in self.outages:
            if outage.begin > 0:
                self.sleep_until(outage.begin)
                self.kill_daemon()
                self.sleep_until(outage.end)
                self.start_daemon()
        # No daemon ends while another machine's last requests may need it.
        self.sleep_until(self.plan.end + self.options.linger)
        for replay in self.replays:
            with contextlib.suppress(subprocess.TimeoutExpired):
                replay.wait(max(0, self.plan.end + LONGEST_OVERRUN - self.now()))
        self.record["daemon_ended"] = self.daemon is not None and self.daemon.poll() is not None

    def daemon_command(self, program: str, role: str) -> list[str]:
        masters = ",".join(f"master{n}={each}" for n, each in enumerate(self.options.masters))
        return [
            f"{self.options.programs}/{program}",
            f"--name={self.name}",
            f"--masters={masters}",
            f"--listen={self.options.bind}:{self.port}",
            f"--http=127.0.0.1:{self.http_port}",
            f"--credentials={self.options.credentials}/{role}",
            *self.options.daemon_flags,
        ]

    def master_command(self) -> list[str]:
        return [*self.daemon_command("poolkv-master", "master"), f"--data-dir={self.folder}/data"]

    def owner_command(self) -> list[str]:
        return [
            *self.daemon_command("poolkv-owner", "owner"),
            f"--machine={self.name}",
            f"--zone=rack{self.index % ZONES}",
            "--advertise={}:{}".format(*address_of(self.own)),
            f"--socket={self.folder}/owner.sock",
            f"--state-dir={self.folder}",
            f"--pool={self.options.pool}",
        ]

    def start(self, command: list[str], log_name: str) -> subprocess.Popen[bytes]:
        with (self.folder / log_name).open("a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log, process_group=0)

    def start_daemon(self) -> None:
        self.record["starts"].append({"at": self.now()})
        command = self.owner_command() if self.role == "host" else self.master_command()
        self.daemon = self.start(command, "daemon.log")

    def kill_daemon(self) -> None:
        daemon, self.daemon = self.daemon, None
        if daemon and daemon.poll() is None:
            os.killpg(daemon.pid, signal.SIGKILL)
            daemon.wait()

    def start_replay(self, number: int, job: Job) -> subprocess.Popen[bytes]:
        options = self.options
        command = [f"{options.programs}/poolkv-bench", "replay", f"--store={options.store}"]
        command += [f"--owners={len(options.hosts)}", f"--pool={options.pool}"]
        command += [f"--seat={self.index}"]
        if self.has_daemon:
            command += [f"--seat-socket={self.folder}/owner.sock"]
        else:
            servers = ",".join("{}:{}".format(*address_of(host)) for host in options.hosts)
            command += [f"--seat-servers={servers}", f"--seat-credentials={options.credentials}"]
        command += [f"--start-at={options.start_at + int(job.at)}", "--workers=1", "--threads=8"]
        command += [f"--seat-from={max(0, self.joins_at - job.at)}"]
        command += [f"--records={self.folder}/{number}.csv", f"--json={self.folder}/{number}.json"]
        command += options.replay_flags.split()
        if job.is_stampede:
            write_stampedes(self.folder / "stampedes.jsonl", job, len(options.hosts))
            command += [f"--trace={self.folder}/stampedes.jsonl"]
            command += [f"--block-size={(1 << 20) // options.shrink}"]
        else:
            command += ["--workload=chat", f"--load={job.load * options.load}"]
            command += [f"--duration={job.seconds}", f"--shrink={options.shrink}"]
            command += [f"--seed={options.seed + number}"]
        return self.start(command, f"{number}.log")

    def sample(self) -> None:
        for at in range(0, int(self.plan.end) + SAMPLE_SECONDS, SAMPLE_SECONDS):
            self.sleep_until(at)
            if daemon := self.daemon:
                self.threads.read(daemon.pid, "daemon", by_name=True)
            for replay in self.replays:
                self.threads.read(replay.pid, "workers")
            counts = meters.machine_counts() | self.threads.counts()
            counts |= {"at": at, "ran.meters": int(time.process_time() * 1000)}
            self.record["samples"].append(counts)

    def sample_metrics(self) -> None:
        for phase in self.plan.phases:
            self.sleep_until(phase.end - POLL_SECONDS)
            self.record["metrics"].append(meters.metrics(self.http_port))

    def note_milestones(self) -> None:
        """When each run of the daemon was ready, and when an owner's pool was nine tenths full."""
        while True:
            time.sleep(POLL_SECONDS)
            if self.daemon is None:
                continue
            start = self.record["starts"][-1]
            if "ready" not in start:
                if meters.get(self.http_port, "/readyz") is not None:
                    start["ready"] = self.now()
            elif self.role == "host" and "full" not in start:
                gauges = meters.metrics(self.http_port)
                used = gauges.get("owner_saved_bytes", 0) + gauges.get("owner_cached_bytes", 0)
                if used > 0.9 * gauges.get("owner_pool_bytes", used):
                    start["full"] = self.now()
                time.sleep(1)

    def sample_status(self) -> None:
        command = [f"{self.options.programs}/poolkv", "status", "--json", "--timeout=2s"]
        command += [f"--masters={','.join(self.options.masters)}"]
        command += [f"--credentials={self.options.credentials}/operator"]
        self.sleep_until(0)
        while True:
            with contextlib.suppress(ValueError):
                status = json.loads(subprocess.run(command, capture_output=True).stdout)
                status["owners"] = Counter(each["state"] for each in status["owners"])
                self.record["statuses"].append({"at": self.now(), **status})
            time.sleep(1)

    def add_requests(self) -> None:
        """By columns. Each `due_us` counts from the one before it."""
        columns: dict[str, list[int]] = {}
        self.record |= {"requests": columns, "replays": []}
        last_due = 0
        for number, (job, replay) in enumerate(zip(self.plan.jobs, self.replays, strict=False)):
            path = self.folder / f"{number}.json"
            if not path.exists():
                error = (self.folder / f"{number}.log").read_text()[-300:]
                self.record["replays"].append({"error": f"status {replay.returncode}: {error}"})
                continue
            report = json.loads(path.read_text())
            self.record["replays"].append({"ideal_hits": report["ideal_lru_byte_hit_ratio"]})
            for row in csv.DictReader(path.with_suffix(".csv").read_text().splitlines()):
                due = int(job.at) * 1000 + int(row.pop("due_us")) // 1000
                columns.setdefault("ms_after_last", []).append(due - last_due)
                last_due = due
                for name, value in row.items():
                    columns.setdefault(name, []).append(to_three_digits(int(value)))

    def add_warnings(self) -> None:
        (self.folder / "daemon.log").touch()
        lines = (self.folder / "daemon.log").read_text(errors="replace").splitlines()
        kinds = Counter(re.sub(r"\d+", "N", line)[:200] for line in lines if "info" not in line)
        self.record["warnings"] = dict(kinds.most_common(20))
