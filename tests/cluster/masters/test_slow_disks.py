"""Bug 96: where every master's disk is slow, puts take longer, and that is all."""

import subprocess

from changing_fleet import KEYS, ChangingFleet

from harness import PATIENCE

SLOW_SYNC = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  if (access(SWITCH, F_OK) == 0) usleep(800000);
  return syscall(SYS_fdatasync, fd);
}
"""


def test_every_key_takes_puts_while_all_the_masters_disks_are_slow(hosts, monkeypatch):
    library, switch = hosts.dir / "slow.so", hosts.dir / "slow"
    command = ["cc", "-shared", "-fPIC", f'-DSWITCH="{switch}"', "-xc", "-", "-o", library]
    subprocess.run(command, input=SLOW_SYNC, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library), prepend=":")
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    fleet = ChangingFleet(hosts, shards=12)
    fleet.put("saved")

    switch.touch()
    with fleet.saving("saved"):  # So that no disk ever rests.
        for _ in range(4):
            values = [b"saved"] * len(KEYS)
            assert not any(fleet.writer.put_many(KEYS, values, pin=True, timeout=PATIENCE))
    fleet.assert_serves("saved")
