"""A real systemd, as process 1 of new namespaces, as no real user, and on a root in memory."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from containers import shell
from harness import PATIENCE, running, wait_until

_FIRST_USER = 200_000
_BOOT = """set -e
mount -t tmpfs -o mode=755 tmpfs root; cp -r etc opt root; cd root
mkdir -p usr proc sys/fs/cgroup dev run tmp var/tmp old; ln -s usr/bin usr/sbin usr/lib usr/lib64 .
mount --rbind /usr usr; mount -t proc proc proc; mount -t tmpfs -o mode=755 tmpfs run
mount -t tmpfs tmpfs sys; mount --mkdir -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev
for name in null zero random urandom; do touch dev/$name; mount --bind /dev/$name dev/$name; done
pivot_root . old; umount -l /old; mount --make-rshared /
exec env -i container=other SYSTEMD_UNIT_PATH=/etc/units SYSTEMD_GENERATOR_PATH=/etc/none \
  /usr/lib/systemd/systemd
"""
_SETTINGS = {
    "passwd": "root:x:0:0::/:\npoolkv:x:900:900::/:\npoolkv-master:x:901:901::/:",
    "group": "root:x:0:\npoolkv:x:900:\npoolkv-master:x:901:",
    "units/default.target": "[Unit]",
    "units/sysinit.target": "[Unit]",
    "units/shutdown.target": "[Unit]\nDefaultDependencies=no",  # It only stops the other units.
    "systemd/system.conf": "[Manager]\nDefaultStandardOutput=null",
}


@contextmanager
def _own_cgroup(name: str) -> Iterator[Path]:
    mount = shell("findmnt", "--types=cgroup2", "--first-only", "--noheadings", "--output=TARGET")
    own = Path("/proc/self/cgroup").read_text().split("0::")[-1]
    cgroup = Path(mount.strip() + own.strip()) / name
    cgroup.mkdir()
    try:
        for file in (".", "cgroup.procs", "cgroup.subtree_control", "cgroup.threads"):
            os.chown(cgroup / file, _FIRST_USER, _FIRST_USER)
        yield cgroup
    finally:
        wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), "all end")
        for below, _, _ in os.walk(cgroup, topdown=False):
            os.rmdir(below)


@contextmanager
def booted(folder: Path) -> Iterator[Callable[[str], str]]:
    """With the folder's etc/units and opt. Gives a function that runs a script there."""
    for name, text in _SETTINGS.items():
        (folder / "etc" / name).parent.mkdir(exist_ok=True)
        (folder / "etc" / name).write_text(text + "\n")
    (folder / "root").mkdir()
    folder.chmod(0o755)
    once_mapped = ["unshare", "--user", "--keep-caps", "sh", "-c", 'echo; read _; exec "$@"', "sh"]
    apart = "unshare --setuid=0 --setgid=0 --mount --pid --net --ipc --uts --cgroup --fork"
    command = [*once_mapped, *apart.split(), "setsid", "sh", "-c", _BOOT]
    pipe = subprocess.PIPE
    with ExitStack() as stack:
        cgroup = stack.enter_context(_own_cgroup(folder.name))
        parent = stack.enter_context(running(*command, cwd=folder, stdin=pipe, stdout=pipe))
        stack.callback((cgroup / "cgroup.kill").write_text, "1")
        parent.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{parent.pid}/{name}").write_text(f"0 {_FIRST_USER} 65536")
        (cgroup / "cgroup.procs").write_text(str(parent.pid))
        print(file=parent.stdin, flush=True)
        wait_until(Path(f"/proc/{parent.pid}/root/opt/poolkv-owner").exists, "it has its root")
        wait_until(Path(f"/proc/{parent.pid}/root/run/systemd/private").exists, "systemd listens")
        init = Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text().strip()
        enter = ["nsenter", f"--target={init}", "--user", "--mount", "--pid"]
        yield lambda script: shell(*enter, "sh", "-ec", script, timeout=PATIENCE).strip()
