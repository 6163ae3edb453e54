"""What a master confirms while its folder is covered outlasts its restart (bug 582)."""

from contextlib import suppress

import poolkv
from harness import put_eventually, wait_until
from reboots import boot, contents, shut_down


def test_a_restart_soon_after_a_cover_has_gone_loses_nothing(start_cluster):
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards=2",))
    (master,) = fleet.masters
    folder, store = master.data_dir, fleet.connect(0)
    put_eventually(store, "before", b"saved", pin=True)
    under = folder.rename(f"{folder}.under")  # As a mount over it would.
    folder.mkdir()
    earlier = set(under.glob("log-*"))

    def load_begins_a_segment() -> bool:
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put_many(["hot"] * 300, [b"x"] * 300)
        return bool({*folder.glob("log-*"), *under.glob("log-*")} - earlier)

    wait_until(load_begins_a_segment, "either folder has a new segment", 120)
    put_eventually(store, "during", b"saved", pin=True)
    folder.rename(f"{folder}.over")
    under.rename(folder)

    shut_down([master])
    boot([master])

    wait_until(master.is_ready, "the master serves", 15)
    assert set(contents(fleet.owners[1], ["before", "during"]).values()) == {b"saved"}
