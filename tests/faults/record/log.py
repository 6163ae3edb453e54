"""A record is a folder of logs, one for each process that wrote to it."""

import json
import os
import uuid
from pathlib import Path

from faults.record.clock import LocalClock


class Log:
    """JSON lines, each with one write, so that SIGKILL loses nothing that was done."""

    def __init__(self, record: Path, name: str, clock=None):
        record.mkdir(parents=True, exist_ok=True)
        self.record = record
        self.clock = clock or LocalClock()
        path = record / f"{name}.{uuid.uuid4().hex[:8]}.jsonl"
        self._file = open(path, "ab", buffering=0)  # noqa: SIM115

    def write(self, what: str, **fields):
        line = json.dumps({"what": what, "t": self.clock.latest(), **fields})
        os.write(self._file.fileno(), line.encode() + b"\n")
