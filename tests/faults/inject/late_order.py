"""A `poolkv reset` that has looked at the fleet, and whose order is kept from the masters."""

import contextlib
import signal
import subprocess
import time

from faults.inject.cluster import Cluster
from faults.record.tool import Stuck, wait_for

# An order names every group. Nothing else that the tool sends fills a packet.
COUNT_ORDERS = "meta l4proto tcp meta length > 1200 counter"
IN_FLIGHT = 0.5  # Seconds.
TIME_TO_OBEY = 2
REFUSAL = "has recovered meanwhile"


@contextlib.contextmanager
def late_reset(cluster: Cluster):
    """The tool runs on a host of its own, and is stopped once its order has been turned back.
    Gives a function that wakes it, after which it sends that order again, unless it notices first
    that there is no need. It may insist, see the reset done, or say that it is too late."""
    network, host = cluster.network, cluster.new_host("operator")
    paths = [(host, master.host) for master in cluster.masters]
    command = [*network.launcher(host), *cluster.tool.command("reset", "--timeout", "10m")]

    def deliver():
        with network.treat(paths, COUNT_ORDERS) as passed:
            tool.send_signal(signal.SIGCONT)
            wait_for("the late order", lambda: not passed() and tool.poll() is None and "none yet")
        with contextlib.suppress(subprocess.TimeoutExpired):
            tool.wait(TIME_TO_OBEY)
        status = tool.poll()
        tool.kill()
        complaint = tool.stderr.read()
        if status not in (None, 0) and not (status == 1 and REFUSAL in complaint):
            raise Stuck(f"a late `poolkv reset` ended with status {status}: {complaint}")

    with contextlib.ExitStack() as at_end:
        with network.treat(paths, f"{COUNT_ORDERS} reject with tcp reset") as refused:
            pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
            tool = at_end.enter_context(subprocess.Popen(command, **pipes))
            at_end.callback(tool.kill)
            wait_for("the order", lambda: not refused() and f"the tool has status {tool.poll()}")
            tool.send_signal(signal.SIGSTOP)
            time.sleep(IN_FLIGHT)
        yield deliver
