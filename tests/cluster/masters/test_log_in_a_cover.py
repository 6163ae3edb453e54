"""What a master confirms while its folder is covered outlasts its restart (bug 582)."""

from contextlib import suppress
from pathlib import Path

import poolkv
from harness import put_eventually, wait_until
from known_bugs import known_bug, promise
from reboots import boot, contents, shut_down


@known_bug(582, by_a_race=True)
def test_a_restart_soon_after_a_cover_has_gone_loses_nothing(start_cluster):
    fleet = start_cluster(masters=1, owners=2, pool_mib=32, flags=("--shards=2",))
    (master,) = fleet.masters
    folder, store = master.data_dir, fleet.connect(0)
    put_eventually(store, "before", b"saved", pin=True)
    folder.rename(f"{folder}.under")  # As a mount over it would.
    folder.mkdir()

    def load_begins_a_segment() -> bool:
        with suppress(poolkv.Refused, poolkv.OutcomeUnknown):
            store.put_many(["hot"] * 300, [b"x"] * 300)
        return any(folder.glob("log-*"))

    wait_until(load_begins_a_segment, "the cover has a segment", 120)
    put_eventually(store, "during", b"saved", pin=True)
    folder.rename(f"{folder}.over")
    Path(f"{folder}.under").rename(folder)

    shut_down([master])
    boot([master])

    with promise():
        wait_until(master.is_ready, "the master serves", 15)
        assert set(contents(fleet.owners[1], ["before", "during"]).values()) == {b"saved"}
