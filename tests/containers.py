"""Commands that run as if on another host, or in another boot of this one."""

from uuid import uuid4

BOOT_ID = "/proc/sys/kernel/random/boot_id"
# An owner believes only an id from procfs. There, each UTS namespace has a domain name of its own.
_AS_KERNELS_OWN = (
    f"echo $1 >/proc/sys/kernel/domainname && mount --bind /proc/sys/kernel/domainname {BOOT_ID}"
)
_AS_RUNTIMES_OWN = f"echo $1 >/tmp/$1 && mount --bind /tmp/$1 {BOOT_ID} && rm /tmp/$1"


def new_boot_id() -> str:
    return str(uuid4())


def on_host(name: str, boot_id: str, is_from_runtime: bool = False) -> list[str]:
    """What goes before the command. Some runtimes mount a file over the kernel's boot id."""
    boot = _AS_RUNTIMES_OWN if is_from_runtime else _AS_KERNELS_OWN
    enter = f'hostname $0 && {boot} && shift && exec "$@"'
    return ["unshare", "--uts", "--mount", "sh", "-c", enter, name, boot_id]
