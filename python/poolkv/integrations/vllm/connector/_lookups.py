"""Finds how much of a request the pool has, on threads beside the scheduler's."""

from __future__ import annotations

import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

from poolkv.integrations._cache import LOOKUP_KEYS, BlockCache, Patience
from poolkv.integrations.vllm.connector._chunks import Chunking
from poolkv.integrations.vllm.connector._messages import key_of
from poolkv.integrations.vllm.connector._rules import Everything

# A request that has queued for longer is looked up again: blocks have come and gone meanwhile.
_FRESH_SECONDS = 1.0


@dataclass(frozen=True)
class Question:
    prefix: bytes
    hashes: list[bytes]  # Of each chunk.
    skippable: int  # How many chunks the request need not compute.


@dataclass(frozen=True)
class Found:
    """What the pool has of a request, in chunks."""

    hit: int  # The most after which the model could go on, and that the request may skip.
    saved: int  # The same, however few tokens that would leave it to compute.
    shared: int  # The most that the groups which keep everything have. Others may lack theirs.
    is_cut_short: bool = False  # The store did not answer, and may have more.


@dataclass
class _EarlyLookup:
    question: Question
    answer: Future[Found]
    began: float = field(default_factory=time.monotonic)


class Lookups:
    def __init__(self, cache: BlockCache, threads: int) -> None:
        self._cache = cache
        self._threads = ThreadPoolExecutor(threads, thread_name_prefix="poolkv-lookup")

    def begin_early(self, request: Any, chunking: Chunking, question: Question) -> None:
        """On any thread, before the scheduler has the request."""
        request.poolkv_lookup = _EarlyLookup(question, self._submit(chunking, question))

    def begin(self, request: Any, chunking: Chunking, question: Question) -> Future[Found]:
        early: _EarlyLookup | None = vars(request).pop("poolkv_lookup", None)
        if early and early.question == question:
            is_fresh = not early.answer.done() or time.monotonic() - early.began < _FRESH_SECONDS
            if is_fresh:
                return early.answer
        return self._submit(chunking, question)

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)

    def _submit(self, chunking: Chunking, question: Question) -> Future[Found]:
        return self._threads.submit(lambda: _Search(self._cache, chunking, question).run())


class _Search:
    """Its time begins when a thread takes it up, and anew with each of the store's answers."""

    def __init__(self, cache: BlockCache, chunking: Chunking, question: Question) -> None:
        self._cache = cache
        self._chunking = chunking
        self._question = question
        self._patience = Patience(cache.lookup_timeout)
        groups = chunking.groups
        self._full = [index for index, group in enumerate(groups) if group.rule == Everything()]
        self._partial = [index for index in range(len(groups)) if index not in self._full]
        self._present: dict[tuple[int, int], bool] = {}  # By chunk and partial group.

    def run(self) -> Found:
        shared = self._match_full_groups()
        saved = self._last_resumable(shared)
        hit = self._last_resumable(min(saved, self._question.skippable))
        return Found(hit, saved, shared if self._full else saved, self._patience.was_in_vain)

    def _match_full_groups(self) -> int:
        chunks = len(self._question.hashes)
        if not (self._full and chunks):
            return chunks
        values = ((chunk, group) for chunk in range(chunks) for group in self._full)
        keys = (key for value in values for key in self._keys(*value))
        return self._cache.match(keys, self._patience) // self._keys_in_a_chunk(self._full)

    def _last_resumable(self, chunks: int) -> int:
        """From the end, so that a hit asks only for its window. No earlier end can skip a gap."""
        while chunks and (gap := self._first_gap(chunks)) is not None:
            chunks = gap
        return chunks

    def _first_gap(self, end: int) -> int | None:
        """A chunk that some group needs in order to go on after `end`, and lacks."""
        size = self._chunking.tokens
        for group in self._partial:
            first = self._chunking.groups[group].rule.first_token(end * size) // size
            for chunk in range(first, end):
                while (chunk, group) not in self._present:
                    self._ask_for_more(end)
                if not self._present[chunk, group]:
                    return chunk
        return None

    def _ask_for_more(self, end: int) -> None:
        """The last batch of chunks before `end` of which nothing is known yet."""
        while (end - 1, self._partial[0]) in self._present:
            end -= 1
        first = max(0, end - 1 - LOOKUP_KEYS // self._keys_in_a_chunk(self._partial))
        values = {(c, g): self._keys(c, g) for c in range(first, end) for g in self._partial}
        keys = [key for each in values.values() for key in each]
        found = dict(zip(keys, self._cache.contains(keys, self._patience), strict=True))
        self._present.update((value, all(map(found.get, each))) for value, each in values.items())

    def _keys(self, chunk: int, group: int) -> list[bytes]:
        question = self._question
        name = self._chunking.name(question.prefix, question.hashes.__getitem__, chunk, group)
        return [key_of(name, shard) for shard in self._chunking.groups[group].shards]

    def _keys_in_a_chunk(self, groups: list[int]) -> int:
        return sum(len(self._chunking.groups[group].shards) for group in groups)
