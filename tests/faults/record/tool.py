"""The cluster as its operator sees it, through the `poolkv` tool."""

import contextlib
import json
import subprocess
import threading
import time

from faults.record.log import Log

PATIENCE = 60


class Stuck(Exception):
    """The cluster did not do by itself what it must."""


def wait_for(what: str, complaint, seconds: float = PATIENCE):
    """Waits until `complaint()` has nothing to say."""
    deadline = time.monotonic() + seconds
    while text := complaint():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {seconds} s for {what}: {text}")
        time.sleep(0.1)


class Tool:
    def __init__(self, program: str, arguments: list[str]):
        self._program = program
        self._arguments = arguments
        self.evicted: set[str] = set()  # Digests, from the events followed so far.

    def command(self, *words: str) -> list[str]:
        return [self._program, *words, *self._arguments]

    def order(self, *words: str) -> str | None:
        """The tool's complaint, if it has one."""
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        return f"`poolkv {' '.join(words)}` said: {done.stderr}" if done.returncode else None

    def status(self) -> dict | None:
        command = self.command("status", "--json")
        output = subprocess.run(command, capture_output=True, timeout=PATIENCE, check=False).stdout
        return json.loads(output) if output else None

    def ailment(self) -> str | None:
        """What keeps the cluster from full health, if anything."""
        status = self.status()
        if status is None:
            return "no status"
        if not status["healthy"]:
            return str(status["problems"])
        for node in status["masters"] + status["owners"]:
            if node["state"] != "live":
                return f"{node['name']} is {node['state']}"
        if status["under_replicated"]:
            return f"{status['under_replicated']} values are short of copies"
        return None

    @contextlib.contextmanager
    def following_events(self, log: Log):
        process = subprocess.Popen(self.command("events"), stdout=subprocess.PIPE)

        def copy():
            for line in process.stdout:
                event = json.loads(line)
                log.write("event", event=event)
                if event["event"] == "eviction":
                    self.evicted.add(event["digest"])

        copier = threading.Thread(target=copy)
        copier.start()
        try:
            yield
        finally:
            process.terminate()
            copier.join()
            process.wait()
