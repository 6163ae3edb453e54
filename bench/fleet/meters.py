"""What the kernel and a daemon count. Every figure is a total, unless the daemon has a gauge."""

import contextlib
import http.client
import os
from collections import Counter
from pathlib import Path

MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")


def machine_counts() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counts = {
        f"cpu.{name}": int(n) * MS_PER_TICK for name, n in zip(CPU_STATES, ticks, strict=False)
    }
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    tcp = dict(zip(*(row for row in rows if row[0] == "Tcp:"), strict=True))
    return counts | {f"tcp.{name}": int(tcp[name]) for name in ("OutSegs", "RetransSegs")}


def family_of(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return [pid, *(each for child in children for each in family_of(int(child)))]
    return []


class ThreadTimes:
    """The milliseconds that threads ran and waited for a core, even if they have ended since."""

    def __init__(self) -> None:
        self._threads: dict[str, tuple[str, int, int]] = {}

    def read(self, pid: int, kind: str, by_name: bool = False) -> None:
        for member in family_of(pid):
            with contextlib.suppress(OSError):
                for task in Path(f"/proc/{member}/task").iterdir():
                    name = f"{kind}.{(task / 'comm').read_text().strip()}" if by_name else kind
                    ran, waited, _ = (task / "schedstat").read_text().split()
                    self._threads[task.name] = (name, int(ran), int(waited))

    def counts(self) -> dict[str, int]:
        totals: Counter[str] = Counter()
        for name, ran, waited in self._threads.values():
            totals[f"ran.{name}"] += ran // 1_000_000
            totals[f"waited.{name}"] += waited // 1_000_000
        return dict(totals)


def get(port: int, path: str) -> str | None:
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=1)) as link,
    ):
        link.request("GET", path)
        reply = link.getresponse()
        return reply.read().decode() if reply.status == 200 else None
    return None


def metrics(port: int) -> dict[str, float]:
    """Without histograms' buckets, and summed over shards."""
    totals: dict[str, float] = {}
    for line in (get(port, "/metrics") or "").splitlines():
        if line.startswith("poolkv_") and "_bucket{" not in line:
            name, _, value = line.removeprefix("poolkv_").rpartition(" ")
            if "shard=" in name or "group=" in name:
                name = name.partition("{")[0]
            totals[name] = totals.get(name, 0) + float(value)
    return {name: round(value, 3) for name, value in totals.items() if value}
