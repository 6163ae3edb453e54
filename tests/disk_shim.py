"""Faults of a running owner's disk, through a library that is preloaded into it."""

from pathlib import Path

from harness import BIN

FAULTS = {
    "slow": "each call takes 100 ms",
    "hung": "no call returns until the fault ends",
    "failing": "each call gives EIO",
    "full": "each write gives ENOSPC",
    "flipping": "a bit is wrong in each page that is read",
    "forgetful": "writes succeed, and change nothing",
}


class DiskShim:
    """Every owner that is started with `command` has the fault that was last set."""

    def __init__(self, switch: Path) -> None:
        self._switch = switch
        self.set(None)

    def command(self, argv: list[str]) -> list[str]:
        library = BIN.parent / "test-bin" / "disk-shim.so"
        assert library.exists(), "build it with `make everything TARGETS=disk-shim`"
        return [
            "env",
            f"LD_PRELOAD={library}",
            f"POOLKV_DISK_FAULT={self._switch}",
            "ASAN_OPTIONS=verify_asan_link_order=0",
            *argv,
        ]

    def set(self, fault: str | None, drive: Path | None = None) -> None:
        """Of every drive, unless one is given."""
        assert fault is None or fault in FAULTS
        self._switch.write_text(f"{fault} {drive.name}" if fault and drive else fault or "")

    def hold_syncs(self) -> None:
        self._switch.write_text("unsynced")

    def fail_reads_of_values(self) -> None:
        self._switch.write_text("unreadable")

    def track_witness_syncs(self) -> None:
        self._switch.write_text("volatile")


def take_back_unsynced(state_dir: Path) -> None:
    """As a power cut may. The owners must have run under `track_witness_syncs`."""
    for file in state_dir.glob("*.witness?"):
        synced = Path(f"{file}.synced")
        file.write_bytes(synced.read_bytes() if synced.exists() else b"")
