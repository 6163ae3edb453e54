"""A connector for LMCache's `native_plugin` L2 adapter. See docs/using/lmcache.md."""

from __future__ import annotations

import itertools
import logging
import re
import sys
from collections.abc import Callable
from typing import Any

from poolkv.integrations._cache import BlockCache, Deadline, fingerprint
from poolkv.integrations._code import digest_package
from poolkv.integrations._jobs import Jobs
from poolkv.integrations._versions import KEY_EPOCH, require_tested_lmcache
from poolkv.integrations.lmcache._server import protect_chunks_in_transfer, server_facts

# Marks the model's name in the keys of our connector for vLLM. No request could, as with a salt.
MODEL_PREFIX = "poolkv:"
# The model, the rank, the group of layers, 256 bits of the tokens' hash, and our digest as salt.
_NAMED_KEY = re.compile(MODEL_PREFIX + r"[^@]*@\w+@\w+@[0-9a-f]{64}@[0-9a-f]{32}")

_log = logging.getLogger("poolkv")


class PoolKVConnector:
    """LMCache tells us only a chunk's key. One that does not name the weights is refused."""

    def __init__(self, threads: int = 8, benchmark: bool = False, **settings: Any) -> None:
        if "lmcache" in sys.modules:  # It imports no part of LMCache, and so also runs without.
            require_tested_lmcache()
        if not isinstance(benchmark, bool):
            raise ValueError(f"`benchmark` must be true or false, not {benchmark!r}")
        # `benchmark` lets LMCache's checker and benchmark run, which make their keys up; there is
        # no gain to measure. It is off, since such keys do not name the weights, and gave wrong
        # tokens. Turn it on for those two tools alone. See journal/bugs/23-lmcache-keys.md.
        self._takes_any_key = benchmark
        self._has_refused = False
        facts = [KEY_EPOCH, digest_package("lmcache"), server_facts()]
        self._prefix = f"lmcache/{fingerprint(facts)}/"
        protect_chunks_in_transfer()
        self._cache = BlockCache(**settings)
        self._jobs: Jobs[tuple[int, bool]] = Jobs(threads, self._cache.has_credit)
        self._ids = itertools.count(1)

    def event_fd(self) -> int:
        return self._jobs.fd

    def submit_batch_exists(self, keys: list[str]) -> int:
        deadline = Deadline(self._cache.lookup_timeout)
        return self._submit(
            keys, lambda: self._cache.contains(self._names(keys), deadline), is_lookup=True
        )

    def submit_batch_get(self, keys: list[str], chunks: list[memoryview]) -> int:
        deadline = Deadline(self._cache.timeout)
        blocks = [[chunk] for chunk in chunks]
        return self._submit(keys, lambda: self._cache.load(self._names(keys), blocks, deadline))

    def submit_batch_set(self, keys: list[str], chunks: list[memoryview]) -> int:
        deadline = Deadline(self._cache.timeout)
        blocks = [[chunk] for chunk in chunks]
        return self._submit(
            keys, lambda: self._cache.save(self._names(keys), blocks, deadline), is_save=True
        )

    def submit_batch_delete(self, keys: list[str]) -> int:
        deadline = Deadline(self._cache.timeout)
        return self._submit(keys, lambda: self._cache.delete(self._names(keys), deadline))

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
        self,
        keys: list[str],
        call: Callable[[], list[bool]],
        is_lookup: bool = False,
        is_save: bool = False,
    ) -> int:
        job_id = next(self._ids)
        misses = [False] * len(keys)
        submit = self._jobs.submit_save if is_save else self._jobs.submit
        submit((job_id, is_lookup), len(keys), call if self._takes(keys) else misses.copy)
        return job_id

    def _takes(self, keys: list[str]) -> bool:
        unnamed = [key for key in keys if not (self._takes_any_key or _NAMED_KEY.fullmatch(key))]
        if unnamed and not self._has_refused:
            self._has_refused = True
            _log.error(
                "poolkv cannot name the weights behind keys such as %s, and neither stores nor "
                "loads them. Give vLLM the NamedLMCacheConnector of docs/using/lmcache.md, and "
                "leave LMCache's --hash-algorithm at blake3",
                unnamed[0],
            )
        return not unnamed

    def _names(self, keys: list[str]) -> list[str]:
        return [self._prefix + key for key in keys]
