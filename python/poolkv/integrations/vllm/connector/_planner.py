"""Chooses what to save of the requests that run."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from poolkv.integrations.vllm.connector._backlog import Backlog
from poolkv.integrations.vllm.connector._chunks import Chunking
from poolkv.integrations.vllm.connector._drafts import longest_drafted
from poolkv.integrations.vllm.connector._foreign import ForeignPages
from poolkv.integrations.vllm.connector._lookups import Found
from poolkv.integrations.vllm.connector._messages import Value
from poolkv.integrations.vllm.connector._rules import Everything
from poolkv.integrations.vllm.connector._saves import Drop, Saves
from poolkv.integrations.vllm.connector._snapshots import Snapshots
from poolkv.integrations.vllm.weights.watcher import Watcher


@dataclass
class _Saving:
    request: Any
    prefix: bytes  # Of its keys.
    in_pool: Found
    next_chunk: int
    awaited: list[bytes] | None  # The names of its values, if its answer is to wait for them.
    whole_chunks: int = 0  # After its last step. Those from `next_chunk` on have found no room.


class SavePlanner:
    def __init__(
        self,
        watcher: Watcher,
        chunking: Chunking,
        saves: Saves,
        foreign: ForeignPages,
        is_forbidden: Callable[[], bool],
    ) -> None:
        self._tables = watcher.scheduler.kv_cache_manager
        self._scheduler = watcher.scheduler
        self._longest_drafted = longest_drafted(watcher.config)
        self._chunking = chunking
        self._saves = saves
        self._foreign = foreign
        self._is_forbidden = is_forbidden
        # A draft of several modules writes its last few tokens again.
        self._unsettled_tokens = max(0, watcher.config.num_prefill_lookahead_tokens - 1)
        self._snapshots = Snapshots(watcher, self._save_snapshot)
        self._backlog = Backlog(watcher.scheduler, saves, foreign)
        self._requests: dict[str, _Saving] = {}

    def begin(self, request: Any, prefix: bytes, in_pool: Found, is_awaited: bool) -> None:
        saving = _Saving(request, prefix, in_pool, in_pool.saved, [] if is_awaited else None)
        self._requests[request.request_id] = saving
        if self._saving(request.request_id):
            self._consider_own_hit(saving)

    def awaited_by(self, request_id: str) -> list[bytes] | None:
        saving = self._requests.get(request_id)
        return saving.awaited if saving else None

    def is_being_saved(self, name: bytes) -> bool:
        """By any request."""
        return self._saves.has(name) or self._snapshots.has(name)

    def has_begun(self, request_id: str) -> bool:
        return request_id in self._requests

    def stop(self, request_id: str) -> None:
        self._requests.pop(request_id, None)

    def needs_a_step(self) -> bool:
        return not self._snapshots.is_empty() or self._backlog.can_move()

    def on_step(self, step: Any) -> None:
        self._leave_out_if_undrafted(step.num_scheduled_tokens)
        if self._is_forbidden():
            self._backlog.discard()
        self._backlog.move()
        for request_id, tokens in step.num_scheduled_tokens.items():
            if saving := self._saving(request_id):
                self._save_chunks(saving, saving.request.num_computed_tokens + tokens)
        for request_id, offers in step.kv_connector_block_state.boundary_state_offloads.items():
            if saving := self._saving(request_id):
                for group, page_id, tokens in offers:
                    self._consider(saving, group, page_id, tokens)

    def on_finished(self, request: Any) -> None:
        if saving := self._saving(request.request_id):
            self._leave_to_backlog(saving)
            # vLLM caches a state from within the reply as it frees the pages, and tells nobody.
            for group in self._chunking.snapshots:
                table = self._tables.get_blocks(request.request_id).blocks[group]
                size = self._chunking.groups[group].page_tokens
                for index in range(request.num_prompt_tokens // size, len(table)):
                    if not (page := table[index]).is_null:
                        self._consider(saving, group, page.block_id, (index + 1) * size)

    def _leave_out_if_undrafted(self, scheduled_tokens: dict[str, int]) -> None:
        if self._longest_drafted == math.inf:
            return
        requests = [self._scheduler.requests[each] for each in scheduled_tokens]
        ends = (each.num_computed_tokens + scheduled_tokens[each.request_id] for each in requests)
        if max(ends, default=0) > self._longest_drafted:
            for request in requests:
                self._foreign.add_coming_step_of(request)

    def _consider_own_hit(self, saving: _Saving) -> None:
        """vLLM offers a state only as it computes it, and the pool may have lost it since."""
        tokens = saving.request.num_computed_tokens
        if tokens <= saving.in_pool.saved * self._chunking.tokens:
            return
        for group in self._chunking.snapshots:
            table = self._tables.get_blocks(saving.request.request_id).blocks[group]
            page = table[(tokens - 1) // self._chunking.groups[group].page_tokens]
            self._consider(saving, group, page.block_id, tokens)

    def _saving(self, request_id: str) -> _Saving | None:
        """Of a request whose pages may be saved now."""
        saving = self._requests.get(request_id)
        if saving is None or self._is_forbidden() or self._foreign.are_used_by(saving.request):
            return None
        return saving

    def _name_to_save(self, saving: _Saving, chunk: int, group: int) -> bytes:
        name = self._chunking.name_in(saving.request, saving.prefix, chunk, group)
        if saving.awaited is not None:
            saving.awaited.append(name)
        return name

    def _save_chunks(self, saving: _Saving, computed_tokens: int) -> None:
        """Those that will be whole after this step, in the groups that keep tokens."""
        whole = (computed_tokens - self._unsettled_tokens) // self._chunking.tokens
        # Speculated tokens have no hashes.
        whole = min(whole, self._chunking.hashed_chunks(saving.request))
        # A request that waits for its saves may as well keep its own pages until then.
        room = self._saves.room() if saving.awaited is None else math.inf
        values: list[Value] = []
        held: list[Any] = []
        while saving.next_chunk < whole and len(held) < room:  # A later step goes on from there.
            for value, pages in self._take_next_chunk(saving):
                values.append(value)
                held += pages
        saving.whole_chunks = whole
        if values:
            self._saves.add(values, held)

    def _leave_to_backlog(self, saving: _Saving) -> None:
        """The chunks that have found no room, of a request that will have no later step."""
        # One that was preempted has no pages, and no computed tokens.
        computed = saving.request.num_computed_tokens // self._chunking.tokens
        while saving.next_chunk < min(saving.whole_chunks, computed):
            for value, pages in self._take_next_chunk(saving):
                self._backlog.add(value, pages)

    def _take_next_chunk(self, saving: _Saving) -> list[tuple[Value, list[Any]]]:
        """Its values that need a save, each with its pages."""
        chunking, chunk = self._chunking, saving.next_chunk
        saving.next_chunk += 1
        tables = self._tables.get_blocks(saving.request.request_id).blocks
        found = []
        for index, group in enumerate(chunking.groups):
            is_in_pool = group.rule == Everything() and chunk < saving.in_pool.shared
            if is_in_pool or index in chunking.snapshots:
                continue
            name = self._name_to_save(saving, chunk, index)
            pages = [tables[index][each] for each in chunking.page_indices(index, chunk)]
            if not pages or self._saves.has(name):
                continue
            if not any(page.is_null for page in pages):
                found.append((Value(name, index, [page.block_id for page in pages]), pages))
            elif chunk < saving.whole_chunks:  # Its window has moved on while it had no room.
                self._saves.on_dropped(Drop.PAGES_REUSED, 1)
        return found

    def _consider(self, saving: _Saving, group: int, page_id: int, tokens: int) -> None:
        chunks, rest = divmod(tokens, self._chunking.tokens)
        is_in_pool = chunks in (saving.in_pool.hit, saving.in_pool.saved)
        if rest or is_in_pool:
            return
        if chunks <= self._chunking.hashed_chunks(saving.request):
            name = self._name_to_save(saving, chunks - 1, group)
            is_awaited = saving.awaited is not None
            self._snapshots.consider(saving.request, tokens, name, group, page_id, is_awaited)

    def _save_snapshot(self, value: Value, page: Any, is_awaited: bool) -> None:
        """It was named up to a step ago, and its page may have changed hands since."""
        if self._is_forbidden() or self._foreign.include(page) or self._saves.has(value.name):
            return
        if is_awaited or self._saves.room() > 0:
            self._saves.add([value], [page])
        else:
            self._backlog.add(value, [page])
