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
def late_reset(cluster: Cluster):
    """The tool runs on a host of its own, and is stopped once its order has been turned back.
    Gives a function that wakes it, after which it sends that order again, unless it notices first
    that there is no need."""
    network, host = cluster.network, cluster.new_host("operator")
    paths = [(host, master.host) for master in cluster.masters]
    command = [*network.launcher(host), *cluster.tool.command("reset", "--timeout", "10m")]

    def deliver():
        with network.treat(paths, COUNT_ORDERS) as passed:
            tool.send_signal(signal.SIGCONT)
            wait_for("the late order", lambda: not passed() and tool.poll() is None and "none yet")
        with contextlib.suppress(subprocess.TimeoutExpired):
            tool.wait(TIME_TO_OBEY)
        tool.kill()

    with contextlib.ExitStack() as at_end:
        with network.treat(paths, f"{COUNT_ORDERS} reject with tcp reset") as refused:
            tool = at_end.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            at_end.callback(tool.kill)
            wait_for("the order", lambda: not refused() and f"the tool has status {tool.poll()}")
            tool.send_signal(signal.SIGSTOP)
            time.sleep(IN_FLIGHT)
        yield deliver
