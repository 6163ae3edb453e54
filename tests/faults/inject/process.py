"""A program that the run starts, signals and starts again. Any other end of it is a violation."""

import contextlib
import os
import re
import signal
import subprocess
import urllib.request
from pathlib import Path

from faults.record.tool import PATIENCE, Stuck, wait_for

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def with_flag(argv: list[str], flag: str, value) -> list[str]:
    at = argv.index(flag) if flag in argv else len(argv)
    return [*argv[:at], flag, str(value), *argv[at + 2 :]]


class Process:
    def __init__(self, name: str, argv: list, output: Path):
        self.name = name
        self.argv = [str(word) for word in argv]
        self._output = output / f"{name}.log"
        self.starts = 0
        self._child: subprocess.Popen | None = None

    def start(self, *flag_and_value):
        """With that flag for this once, if one is given."""
        argv = with_flag(self.argv, *flag_and_value) if flag_and_value else self.argv
        with self._output.open("a") as output:
            self._child = subprocess.Popen(argv, stdout=output, stderr=output)
        self.starts += 1

    @property
    def has_exited(self) -> bool:
        return self._child is not None and self._child.poll() is not None

    def times_logged(self, words: str) -> int:
        return self._output.read_text(errors="replace").count(words)

    def check_alive(self):
        if self.has_exited:
            raise Stuck(f"{self.name} ended by itself ({self._child.returncode}): {self._output}")

    def signal(self, number: int):
        self.check_alive()
        self._child.send_signal(number)

    def wake(self):
        """It may have been woken before, and have ended since."""
        self._child.send_signal(signal.SIGCONT)

    def insist(self):
        """The second signal, after a SIGTERM. It may have ended since."""
        self._child.send_signal(signal.SIGINT)

    def confine(self, cores: set[int]):
        """Every thread, if it runs."""
        if self._child is not None:
            for thread in Path(f"/proc/{self._child.pid}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)

    def kill(self):
        if self._child is not None:
            self._child.kill()
            self._child.wait()
            self._child = None

    def await_exit(self, *statuses: int):
        try:
            code = self._child.wait(PATIENCE)
        except subprocess.TimeoutExpired:
            raise Stuck(f"{self.name} did not end within {PATIENCE} s: {self._output}") from None
        if code not in (statuses or (0, -signal.SIGTERM)):
            raise Stuck(f"{self.name} ended with {code}: {self._output}")
        self._child = None


class Daemon(Process):
    def __init__(self, host: str, argv: list, output: Path, address: str, http: str):
        super().__init__(host, [*argv, "--name", host, "--listen", address, "--http", http], output)
        self.host = host  # Its place in the network, and the name of its log.
        self.address = address
        self._http = http

    def rename(self, name: str):
        self.name, self.argv = name, with_flag(self.argv, "--name", name)

    def page(self, path: str) -> str | None:
        try:
            with DIRECT.open(f"http://{self._http}{path}", timeout=5) as response:
                return response.read().decode()
        except OSError:
            return None

    def metrics(self) -> dict[str, float]:
        """Those without labels."""
        series = re.findall(r"(?m)^(\w+) (\S+)$", self.metrics_page())
        return {name: float(value) for name, value in series}

    def metrics_page(self) -> str:
        """It waits for an answer, so that silence never passes for zero."""
        page = None

        def complaint():
            nonlocal page
            page = self.page("/metrics")
            return page is None and "no answer"

        wait_for(f"the metrics of {self.name}", complaint)
        return page
