"""A connector for LMCache's `native_plugin` L2 adapter. See docs/lmcache.md."""

from __future__ import annotations

import itertools
from collections.abc import Callable
from typing import Any

from poolkv.integrations._cache import BlockCache, Deadline
from poolkv.integrations._jobs import Jobs


class PoolKVConnector:
    """LMCache's keys name the model, the rank and the layer group, and it tells us no more."""

    def __init__(self, threads: int = 8, **settings: Any) -> None:
        self._cache = BlockCache(**settings)
        self._jobs: Jobs[tuple[int, bool]] = Jobs(threads)
        self._ids = itertools.count(1)

    def event_fd(self) -> int:
        return self._jobs.fd

    def submit_batch_exists(self, keys: list[str]) -> int:
        deadline = Deadline(self._cache.lookup_timeout)
        return self._submit(
            keys, lambda: self._cache.contains(_names(keys), deadline), is_lookup=True
        )

    def submit_batch_get(self, keys: list[str], chunks: list[memoryview]) -> int:
        deadline = Deadline(self._cache.timeout)
        blocks = [[chunk] for chunk in chunks]
        return self._submit(keys, lambda: self._cache.load(_names(keys), blocks, deadline))

    def submit_batch_set(self, keys: list[str], chunks: list[memoryview]) -> int:
        deadline = Deadline(self._cache.timeout)
        blocks = [[chunk] for chunk in chunks]
        return self._submit(keys, lambda: self._cache.save(_names(keys), blocks, deadline))

    def submit_batch_delete(self, keys: list[str]) -> int:
        deadline = Deadline(self._cache.timeout)
        return self._submit(keys, lambda: self._cache.delete(_names(keys), deadline))

    def drain_completions(self) -> list[tuple[int, bool, str, list[bool]]]:
        # A lookup's flags count only if its batch is ok. Older versions of LMCache take any other
        # batch that is ok to have succeeded for every key.
        return [
            (job_id, is_lookup or all(flags), "", flags)
            for (job_id, is_lookup), flags in self._jobs.take_finished()
        ]

    def close(self) -> None:
        self._cache.close()
        self._jobs.close()

    def _submit(
        self, keys: list[str], call: Callable[[], list[bool]], is_lookup: bool = False
    ) -> int:
        job_id = next(self._ids)
        self._jobs.submit((job_id, is_lookup), len(keys), call)
        return job_id


def _names(keys: list[str]) -> list[str]:
    return [f"lmcache/{key}" for key in keys]
