"""What the metrics and the status say of puts."""

import poolkv
from harness import PATIENCE, metric, wait_until


def test_a_refused_put_is_not_counted_as_saved(start_cluster):
    cluster = start_cluster(owners=2, pool_mib=32)
    store, owner = cluster.connect(0), cluster.owners[0]

    def counts() -> list[int]:
        return [int(metric(owner, f'puts_total{{result="{it}"}}')) for it in ("saved", "refused")]

    saved, refused = counts()
    store.put("key", b"value", timeout=PATIENCE)
    assert counts() == [saved + 1, refused]

    cluster.owners[1].kill()
    wait_until(lambda: cluster.status()["owners"][1]["state"] == "silent", "its death is known")
    results = store.put_many([f"key/{number}" for number in range(100)], [b"value"] * 100)
    assert all(isinstance(result, poolkv.Refused) for result in results)

    assert counts() == [saved + 1, refused + 100]
    line = f" {saved + 1} saved, {refused + 100} refused"
    wait_until(lambda: line in cluster.tool("status"), "the status says the same")
