"""Containers without an engine: an image's files, in namespaces that bubblewrap makes."""

from __future__ import annotations

import json
import os
import subprocess
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from harness import PATIENCE, ROOT

DIST = ROOT / "build" / "dist"


def shell(*command: object, **options) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def unpack(archive: Path, folder: Path) -> Path:
    folder.mkdir(exist_ok=True)
    shell("tar", "--extract", "--numeric-owner", "--file", archive, "--directory", folder)
    return folder


def built(pattern: str) -> Path:
    (path,) = DIST.glob(pattern)
    return path


@dataclass
class Image:
    root: Path
    environment: dict[str, str]

    @staticmethod
    def load(archive: Path, folder: Path) -> tuple[str, Image]:
        """Reads what `docker load` would, and also gives the image's name."""
        (manifest,) = json.loads((unpack(archive, folder) / "manifest.json").read_text())
        for layer in manifest["Layers"]:
            unpack(folder / layer, folder / "root")
        config = json.loads((folder / manifest["Config"]).read_text())["config"]
        environment = dict(each.split("=", 1) for each in config["Env"])
        return manifest["RepoTags"][0], Image(folder / "root", environment)

    @staticmethod
    def with_only_python(release: str, folder: Path) -> Image:
        """A minimal Debian with an empty virtual environment, and the wheels in build/dist."""
        root = unpack(ROOT / "build" / "trees" / f"{release}.tar", folder)
        (root / "build" / "dist").mkdir(parents=True)
        shell("cp", *DIST.glob("*.whl"), root / "build" / "dist")
        image = Image(root, {"PATH": "/venv/bin:/usr/bin"})
        Sandbox(image).run("python3", "-m", "venv", "/venv")
        return image


@dataclass
class Sandbox:
    """All that a container's processes see."""

    image: Image
    environment: dict[str, str] = field(default_factory=dict)
    mounts: list[tuple[Path, str, bool]] = field(
        default_factory=list
    )  # From, to, and if read-only.
    network: str | None = None  # A namespace's name. Without one it has only loopback.
    user: int = 0
    groups: tuple[int, ...] = (0,)
    capabilities: tuple[str, ...] = ()
    read_only: bool = False
    host_pid: bool = False
    has_init: bool = False  # Bubblewrap is then process 1, as a pod's pause container would be.

    def command(self, argv: list[str], *bwrap_flags: str) -> list[str]:
        root = self.image.root
        command = ["bwrap", "--bind", root, "/", "--proc", "/proc", "--dev", "/dev"]
        command += ["--ro-bind", "/sys", "/sys", "--unshare-ipc", "--cap-add", "ALL", "--clearenv"]
        for source, target, read_only in self.mounts:
            command += ["--ro-bind" if read_only else "--bind", source, target]
        for name, value in (self.image.environment | self.environment).items():
            command += ["--setenv", name, value]
        command += ["--remount-ro", "/"] if self.read_only else []
        command += [] if self.host_pid else ["--unshare-pid"]
        command += [] if self.host_pid or self.has_init else ["--as-pid-1"]
        command += [] if self.network else ["--unshare-net"]
        command += ["--chdir", "/", *bwrap_flags, "setpriv", "--reuid", self.user]
        command += ["--regid", self.groups[0], "--groups", ",".join(map(str, self.groups))]
        kept = "".join(f",+{each.lower()}" for each in self.capabilities)
        command += ["--inh-caps=-all", f"--bounding-set=-all{kept}", *argv]
        enter = ["nsenter", f"--net=/run/netns/{self.network}"] if self.network else []
        return list(map(str, enter + command))

    def run(self, *argv: object, **options) -> str:
        return shell(*self.command(list(argv)), timeout=3 * PATIENCE, **options)


class Container:
    def __init__(self, sandbox: Sandbox, argv: list[str], log: Path) -> None:
        self._has_init = sandbox.has_init
        self._info = log.with_name("bwrap.json")
        with self._info.open("wb") as info, log.open("ab") as output:
            self.process = subprocess.Popen(
                sandbox.command(argv, "--info-fd", str(info.fileno())),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                pass_fds=[info.fileno()],
            )

    def signal(self, number: int) -> None:
        """To the container's first process, and not to bubblewrap."""
        while self.process.poll() is None:
            with suppress(ValueError, FileNotFoundError, ProcessLookupError):
                pid = json.loads(self._info.read_text())["child-pid"]
                if self._has_init:
                    pid = int(Path(f"/proc/{pid}/task/{pid}/children").read_text())
                os.kill(pid, number)
                return
