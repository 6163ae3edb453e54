"""A `poolkv reset` that has looked at the fleet, and whose order is kept from the masters."""

import contextlib
import signal
import subprocess
import time

from faults.inject.cluster import Cluster
from faults.record.tool import wait_for

# An order names every group. Nothing else that the tool sends fills a packet.
COUNT_ORDERS = "meta l4proto tcp meta length > 1200 counter"
IN_FLIGHT = 0.5  # Seconds.
TIME_TO_OBEY = 2


@contextlib.contextmanager
def late_reset(cluster: Cluster, *flags: str):
    """The tool runs on a host of its own, and is stopped once its order has been turned back.
    Gives a function that wakes it, and sees it send that order again."""
    network, host = cluster.network, cluster.new_host("operator")
    paths = [(host, master.host) for master in cluster.masters]
    command = [*network.launcher(host), *cluster.tool.command("reset", *flags, "--timeout", "10m")]

    def await_order(packets):
        wait_for("the tool to send its order", lambda: not packets() and f"status {tool.poll()}")

    def deliver():
        with network.treat(paths, COUNT_ORDERS) as passed:
            tool.send_signal(signal.SIGCONT)
            await_order(passed)
        with contextlib.suppress(subprocess.TimeoutExpired):
            tool.wait(TIME_TO_OBEY)
        tool.kill()

    with contextlib.ExitStack() as at_end:
        with network.treat(paths, f"{COUNT_ORDERS} reject with tcp reset") as refused:
            tool = at_end.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            at_end.callback(tool.kill)
            await_order(refused)
            tool.send_signal(signal.SIGSTOP)
            time.sleep(IN_FLIGHT)
        yield deliver
