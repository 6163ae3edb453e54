"""A stand-in engine whose connector is vLLM's own offloading, with poolkv's tier behind it."""

import ctypes
from unittest import mock

import numpy as np
from vllm.v1.kv_offload.base import OffloadingWorker, TransferResult
from vllm.v1.kv_offload.tiering.spec import TieringOffloadingSpec

from harness import MIB
from vllm_engine import PAGE_TOKENS, Engine


class _Copier(OffloadingWorker):
    """vLLM's needs a GPU. This one serves one rank, whose chunks have one page each."""

    chunks: np.ndarray

    def __init__(self):
        self._finished = []

    def submit_store(self, job_id, device_ptrs, dst_spec):
        for in_page, in_chunk, size in self._runs(device_ptrs, dst_spec):
            ctypes.memmove(in_chunk, in_page, size)
        self._finished.append(TransferResult(job_id, success=True))
        return True

    def submit_load(self, job_id, src_spec, device_ptrs, expedited=False):
        for in_page, in_chunk, size in self._runs(device_ptrs, src_spec):
            ctypes.memmove(in_page, in_chunk, size)
        self._finished.append(TransferResult(job_id, success=True))
        return True

    def get_finished(self):
        finished, self._finished = self._finished, []
        return finished

    def wait(self, job_ids):
        """Each copy ends as it is submitted."""

    make_compute_wait = wait

    def _runs(self, pages, spec):
        runs = zip(pages.ptrs.tolist(), pages.sizes.tolist(), strict=True)
        chunk_ids = iter(spec.chunk_ids)
        for count, layers in zip(
            pages.group_block_counts, pages.group_data_ref_counts, strict=True
        ):
            chunks = [self.chunks[next(chunk_ids)].ctypes.data for _ in range(count)]
            for layer in range(layers):
                for chunk in chunks:
                    address, size = next(runs)
                    yield address, chunk + layer * size, size


class OffloadingEngine(Engine):
    def __init__(self, transfer, model, **options):
        settings = transfer["kv_connector_extra_config"]
        settings |= {"cpu_bytes_to_use": 8 * MIB, "block_size": PAGE_TOKENS}
        copier = _Copier()
        with mock.patch.object(TieringOffloadingSpec, "get_worker", return_value=copier):
            super().__init__(transfer, model, **options)
        cpu_tier = self.scheduler.connector.connector_scheduler.manager.primary_tier
        copier.chunks = np.asarray(cpu_tier.get_kv_memoryview()).view(np.uint8)
