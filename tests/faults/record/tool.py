"""The cluster as its operator sees it, through the `poolkv` tool."""

import contextlib
import json
import subprocess
import sys
import threading
import time
from collections import defaultdict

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
        self.arguments = arguments
        self._follower: Follower | None = None
        self.retired: set[str] = set()  # Nodes that are meant to stay removed.
        self.told: dict[str, set] = defaultdict(set)  # The digests in each kind of event so far.

    def command(self, *words: str) -> list[str]:
        return [self._program, *words, *self.arguments]

    def order(self, *words: str, seconds: float = PATIENCE) -> str | None:
        """The tool's complaint, if it has one. It is killed after `seconds`."""
        try:
            done = subprocess.run(
                self.command(*words), capture_output=True, text=True, timeout=seconds
            )
        except subprocess.TimeoutExpired:
            return f"`poolkv {' '.join(words)}` did not end"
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
            if node["state"] != ("removed" if node["name"] in self.retired else "live"):
                return f"{node['name']} is {node['state']}"
        if status["under_replicated"]:
            return f"{status['under_replicated']} values are short of copies"
        return None

    @contextlib.contextmanager
    def following_events(self, log: Log):
        self._log = log
        self.follow_again(wait=False)
        try:
            yield
        finally:
            self._follower.stop()

    def follow_again(self, wait: bool = True):
        """With the addresses and credentials as they are now. If it waits, it misses no event."""
        earlier, self._follower = self._follower, Follower(self.command("events"), self._take)
        if wait and not self._follower.is_following.wait(PATIENCE):
            raise Stuck("`poolkv events` does not come to follow every shard")
        if earlier:
            earlier.stop()

    def _take(self, event: dict):
        self._log.write("event", event=event)
        self.told[event["event"]].add(event.get("digest"))


class Follower:
    """One run of `poolkv events`."""

    def __init__(self, command: list[str], take):
        self.is_following = threading.Event()
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        self._process = subprocess.Popen(command, **pipes)

        def copy():
            for line in self._process.stdout:
                if line.startswith("{"):
                    take(json.loads(line))
                elif "following" in line:
                    self.is_following.set()
                else:
                    print(line, end="", file=sys.stderr)

        self._copier = threading.Thread(target=copy, daemon=True)
        self._copier.start()

    def stop(self):
        self._process.terminate()
        self._copier.join()
        self._process.wait()
