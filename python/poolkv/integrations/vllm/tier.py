"""A secondary tier for vLLM's offloading connector. See docs/using/vllm-tier.md."""

from __future__ import annotations

import dataclasses
import logging
import time
from collections.abc import Callable, Iterable
from typing import Any

from poolkv.integrations._versions import VLLM_FOR_THE_TIER, require_release

require_release("vllm", VLLM_FOR_THE_TIER)
# ruff: noqa: E402

from vllm.v1.kv_offload.async_lookup import AsyncLookupManager
from vllm.v1.kv_offload.base import LookupResult, Medium, OffloadKey, ReqContext
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager, TransferJob

from poolkv.integrations._cache import TAG_BYTES, Block, Deadline, TaggedCache, fingerprint
from poolkv.integrations._fork import renew_after_fork
from poolkv.integrations._jobs import Jobs
from poolkv.integrations._loan import Loan, UnderLoan
from poolkv.integrations.vllm.tier_tags import ChunkTags
from poolkv.integrations.vllm.weights.refusals import refuse_untrue_hashes
from poolkv.integrations.vllm.weights.resets import Reset
from poolkv.integrations.vllm.weights.watcher import log_facts, watcher_of

# A key covers all of vLLM's offloading config but for what is listed here, so that a field which a
# later vLLM adds costs hits until it is listed, and never gives a wrong chunk.
_NOT_IN_KEYS = ("enable_kv_cache_events", "extra_config", "engine_id", "default_num_blocks")
_MODEL_FIELDS = ("name", "max_model_len")  # The watcher's name has whatever these decide.
_REPLICA_FIELDS = ("data_parallel_index", "data_parallel_size", "data_parallel_rank_local")

_log = logging.getLogger("vllm.poolkv")


def _chunk_format(config: Any) -> dict[str, Any]:
    """All that vLLM tells a tier about a chunk's bytes: dtype, layers, layout and ranks."""
    facts = dataclasses.asdict(dataclasses.replace(config, extra_config={}))
    for name in _NOT_IN_KEYS:
        del facts[name]
    for name in _REPLICA_FIELDS:
        del facts["parallel"][name]
    for name in _MODEL_FIELDS:
        del facts["model"][name]
    return facts


def _refuse_unknown_sources(config: Any, can_save: bool) -> None:
    """vLLM does not tell a tier which request a chunk is from, or what that request has loaded."""
    transfer = config.kv_transfer_config
    if config.lora_config:
        raise ValueError(
            "PoolKVTier cannot tell which adapter computed a chunk: "
            "use PoolKVConnector with --enable-lora"
        )
    tiers = transfer.kv_connector_extra_config.get("secondary_tiers", ())
    if can_save and (transfer.kv_connector != "OffloadingConnector" or len(tiers) != 1):
        raise ValueError(
            "PoolKVTier cannot tell which chunks came from another connector or tier, and so from "
            'unknown weights: make it the only one, or give it "access_mode": "read"'
        )


class _Lookups(AsyncLookupManager):
    """vLLM's own batching: each step's keys are looked up together, on another thread."""

    def __init__(self, tier_type: str, contains: Callable[[list[OffloadKey]], list[bool]]) -> None:
        super().__init__(tier_type)
        self._contains = contains

    def batch_lookup(self, keys: list[OffloadKey], req_context: ReqContext) -> list[bool]:
        return self._contains(keys)


class PoolKVTier(SecondaryTierManager):
    medium = Medium.STORAGE

    def __init__(
        self,
        offloading_spec: Any,
        parent_ctx: Any,
        tier_type: str,
        backpressure_detector: Any = None,
        access_mode: str = "readwrite",
        threads: int = 8,
        **settings: Any,
    ) -> None:
        super().__init__(offloading_spec, parent_ctx, tier_type, backpressure_detector, access_mode)
        chunk_facts = _chunk_format(offloading_spec.config) | {"bytes": self.block_size_bytes}
        self._format = fingerprint(chunk_facts)
        self._watcher = watcher_of(offloading_spec.config.engine_id)
        refuse_untrue_hashes(self._watcher.config)
        _refuse_unknown_sources(self._watcher.config, self.access_mode.value != "read")
        self._quarantine = self._watcher.quarantine
        if self.access_mode.value != "read":
            self._quarantine.on_passed = self._start_saves
            self._quarantine.on_discarded = self._drop_saves
        self._watcher.after_check = self._warn_if_out
        self._transfers: set[int] = set()  # The jobs that may be waiting for poolkv.
        self._loan = Loan()
        self._watcher.resets.is_held_up = self._holds_up
        self._watcher.before_reset.append(self._take_back_chunks)
        self._cache = TaggedCache(**settings)
        self._config = offloading_spec.config
        self._tags: dict[str, ChunkTags] = {}  # Of the requests that this step has looked up.
        if self.access_mode.value != "read":
            self._watcher.resets.clear_pool = self._cache.clear
        log_facts(namespace=self._cache.namespace, values=chunk_facts)
        self._lookups = _Lookups(tier_type, self._contains)
        self._jobs: Jobs[tuple[TransferJob, list[OffloadKey]]] = Jobs(
            threads, self._cache.has_credit
        )
        renew_after_fork(self)

    def renew(self) -> None:
        self._loan = Loan()
        self._lookups = _Lookups(self.tier_type, self._contains)

    def lookup(self, key: OffloadKey, req_context: ReqContext) -> LookupResult:
        if not (tags := self._tags.get(req_context.req_id)):
            tags = self._tags[req_context.req_id] = ChunkTags(self._config, req_context)
        found = self._lookups.lookup(tags.tagged(key), req_context)
        if found is None or (found and self._watcher.is_auditing()):
            return LookupResult.RETRY
        return LookupResult.HIT if found else LookupResult.MISS

    def submit_store(self, job_metadata: TransferJob) -> None:
        job_metadata.materialize()  # A store has its chunks from the start.
        if self._is_in_pool():
            self._quarantine.hold(job_metadata)
        else:
            self._drop_saves([job_metadata])

    def submit_load(self, job_metadata: TransferJob) -> None:
        if job_metadata.materialize():
            self._submit(job_metadata, self._cache.load)
        else:  # The CPU tier has no room, so the load moves nothing, and must report success.
            self._jobs.submit((job_metadata, []), 0, list)

    def get_finished_jobs(self) -> Iterable[JobResult]:
        return [self._finish(job, keys, flags) for (job, keys), flags in self._jobs.take_finished()]

    def on_schedule_end(self, context: Any) -> None:
        self._tags.clear()
        self._lookups.flush()

    def on_request_finished(self, req_context: ReqContext) -> None:
        self._lookups.cleanup(req_context.req_id)

    def drain_jobs(self) -> None:
        self._quarantine.discard()
        self._jobs.wait_for_all()

    def shutdown(self) -> None:
        self._cache.close()
        self._lookups.shutdown()
        self._jobs.close()

    def _holds_up(self, reset: Reset) -> bool:
        """Or the scheduler would wait in `drain_jobs`."""
        return reset.includes_connector and bool(self._transfers)

    def _take_back_chunks(self, reset: Reset) -> None:
        """In its caller's process, so that `drain_jobs` waits for no load."""
        if self._holds_up(reset):
            self._jobs.wait_for_saves()
            self._loan.recall()
            self._loan = Loan()

    def _is_in_pool(self) -> bool:
        """Not while a reset waits, which new transfers could put off for ever."""
        resets = self._watcher.resets
        return self._can_name_chunks() and not (resets.waiting or resets.is_clearing())

    def _can_name_chunks(self) -> bool:
        """Only while all in vLLM's caches is from one set of weights: we cannot tell it apart."""
        watcher = self._watcher
        return bool(watcher.name) and not (watcher.is_mixed or watcher.stale_inputs)

    def _warn_if_out(self) -> None:
        if not self._can_name_chunks():
            _log.warning("going on without poolkv until /pause?clear_cache=true: weights changed")

    def _names(self, keys: list[OffloadKey]) -> list[bytes]:
        """Here and in lookups and jobs, each key is behind its tag."""
        prefix = f"vllm/{self._watcher.name}/{self._format[:16]}/".encode()
        return [key[:TAG_BYTES] + prefix + key[TAG_BYTES:] for key in keys]

    def _contains(self, keys: list[OffloadKey]) -> list[bool]:
        if not self._is_in_pool():
            return [False] * len(keys)
        return self._cache.contains(self._names(keys), Deadline(self._cache.lookup_timeout))

    def _start_saves(self, jobs: list[TransferJob]) -> None:
        for job in jobs:
            job.submit_time = time.monotonic()  # Or vLLM would take the wait for a slow store.
            self._submit(job, self._cache.save)

    def _drop_saves(self, jobs: list[TransferJob]) -> None:
        for job in jobs:
            self._submit(job, lambda names, _blocks, _deadline: [False] * len(names))

    def _submit(
        self, job: TransferJob, move: Callable[[list[bytes], list[Block], Deadline], list[bool]]
    ) -> None:
        keys = [*map(ChunkTags(self._config, job.req_context).tagged, job.keys)]
        chunks = [int(chunk) for chunk in job.chunk_ids]
        names, is_in_pool = self._names(keys), self._is_in_pool()
        deadline = UnderLoan(self._cache.timeout, self._loan)
        if is_in_pool:
            self._transfers.add(job.job_id)

        def transfer() -> list[bool]:
            blocks: list[Block] = [[self._primary_kv_view[chunk : chunk + 1]] for chunk in chunks]
            return move(names, blocks, deadline) if is_in_pool else [False] * len(keys)

        submit = self._jobs.submit if job.is_promotion else self._jobs.submit_save
        submit((job, keys), len(keys), transfer)

    def _finish(self, job: TransferJob, keys: list[OffloadKey], flags: list[bool]) -> JobResult:
        self._transfers.discard(job.job_id)
        moved = [key for key, flag in zip(keys, flags, strict=True) if flag]
        if job.is_promotion:
            # Otherwise the scheduler would go on asking for chunks that cannot be had.
            self._lookups.mark_miss(set(keys).difference(moved))
        else:
            self._lookups.mark_present(moved)
        untagged = [OffloadKey(key[TAG_BYTES:]) for key in moved]
        return JobResult(
            job_id=job.job_id,
            success=all(flags),
            successful_keys=untagged if job.is_promotion and not all(flags) else None,
            transfer_time=time.monotonic() - job.submit_time,
            transfer_bytes=len(moved) * self.block_size_bytes,
        )
