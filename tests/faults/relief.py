"""What a slow master must do with its groups, as its metrics show it."""

import time

from faults.inject.cluster import Master
from faults.record.log import Log
from faults.record.tool import PATIENCE, Stuck, wait_for

CAMPAIGNS = "poolkv_master_campaigns_total"
GROUPS = "poolkv_master_groups_led"
RELIEFS = "poolkv_master_reliefs_total"
SHARDS = "poolkv_master_shards_led"
TERMS = "poolkv_master_terms_led_total"

# In seconds. A master that has handed over is given no group for 5, then for 20, and up to 320.
BEYOND_FIRST_RELIEF = 25
BEYOND_LONGEST_RELIEF = 320 + PATIENCE
LONGEST_ELECTION = 2


def await_shards(master: Master, count: int):
    def complaint():
        return master.metrics()[SHARDS] < count and f"it leads under {count}"

    wait_for(f"{master.name} to get its shards back", complaint, BEYOND_LONGEST_RELIEF)


def await_start(master: Master, earlier_reliefs: float, log: Log):
    """It may lose its groups in elections first, and then has none to hand over."""

    def complaint():
        metrics = master.metrics()
        if metrics[RELIEFS] > earlier_reliefs:
            log.write("relieved", name=master.name)
            return None
        return metrics[GROUPS] and "it goes on leading"

    wait_for(f"{master.name} to hand over", complaint)


def await_no_group(master: Master):
    def complaint():
        groups = master.metrics()[GROUPS]
        return groups and f"it leads {groups:.0f} groups"

    wait_for(f"starved {master.name} to lead nothing", complaint)


def check_is_given_no_group(master: Master):
    """If the others stall too, it may call an election and win it. Then it must give way again."""
    await_no_group(master)
    before = master.metrics()
    began = campaigned = time.monotonic()
    while time.monotonic() < began + BEYOND_FIRST_RELIEF:
        time.sleep(0.1)
        asked, after = time.monotonic(), master.metrics()
        if after[CAMPAIGNS] > before[CAMPAIGNS]:
            campaigned = time.monotonic()
        if after[TERMS] > before[TERMS] and asked > campaigned + LONGEST_ELECTION:
            raise Stuck(f"starved {master.name} was given a group after {asked - began:.0f} s")
        before = after
    await_no_group(master)
