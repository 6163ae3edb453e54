"""A `--worker-extension-cls` that keeps one of LMCache's loads under way until it is told."""

from functools import partial

from lmcache.v1.multiprocess.futures import MessagingFuture
from vllm.distributed.kv_transfer import get_kv_transfer_group


class HeldLoads:
    _held_load = None

    def hold_next_load(self) -> None:
        context = get_kv_transfer_group().worker_adapter.transfer_ctx

        def hold(*args, **kwargs):
            del context.submit_retrieve
            self._copy_held_load = partial(context.submit_retrieve, *args, **kwargs)
            self._held_load = MessagingFuture()
            return self._held_load

        context.submit_retrieve = hold

    def holds_a_load(self) -> bool:
        return self._held_load is not None

    def finish_load(self) -> None:
        """Only now does it write to its pages, whoever has them."""
        self._end_load(self._copy_held_load().result())

    def fail_load(self) -> None:
        self._end_load(False)

    def _end_load(self, has_succeeded: bool) -> None:
        load, self._held_load = self._held_load, None
        load.set_result(has_succeeded)
