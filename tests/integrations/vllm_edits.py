"""A `--worker-extension-cls`, as trainers use to write weights in place."""

import os
import signal

import torch
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.distributed.kv_transfer import get_kv_transfer_group


def _gather(communicator, own):
    parts = [None] * communicator.world_size
    torch.distributed.all_gather_object(parts, own, communicator.cpu_group)
    return parts


def _all_gatherv(communicator, own, dim=0, sizes=None):
    if isinstance(own, list):
        return [_all_gatherv(communicator, each, dim) for each in own]
    return torch.cat(_gather(communicator, own), dim)


def _reduce_scatterv(communicator, own, dim=-1, sizes=None):
    total = sum(_gather(communicator, own))
    parts = total.split(sizes, dim) if sizes else total.chunk(communicator.world_size, dim)
    return parts[communicator.rank_in_group]


# The CPU build lacks these two, with which data-parallel engines reach each other's experts.
CpuCommunicator.all_gatherv = _all_gatherv
CpuCommunicator.reduce_scatterv = _reduce_scatterv


def _uncounted(tensor):
    """Its memory as a kernel has it, so that only the checksum can notice a write."""
    return torch.from_dlpack(tensor.detach())


class Edits:
    def negate_one_column(self, name: str) -> None:
        model = self.get_model()
        tensors = (*model.named_parameters(), *model.named_buffers())
        _uncounted(next(each for path, each in tensors if path.endswith(name)))[..., 0].neg_()

    def negate_before_next_step(self, name: str) -> None:
        """As a thread of a trainer's might, with no call that the scheduler could see."""
        self._before_next_step(lambda: self.negate_one_column(name))

    def _before_next_step(self, write) -> None:
        def write_once(*_):
            hook.remove()
            write()

        # One on a layer would give the weights another name.
        hook = torch.nn.modules.module.register_module_forward_pre_hook(write_once)

    def negate_experts_of_second_engine_in_next_step(self) -> None:
        self._before_next_step(self.negate_experts_of_second_engine)

    def negate_experts_of_second_engine(self) -> None:
        if self.parallel_config.data_parallel_rank == 1:
            for path, each in self.get_model().named_parameters():
                if path.endswith("w2_weight"):
                    _uncounted(each).neg_()

    def kill_before_next_load(self, pid_of_lmcache: str) -> None:
        """After its last look at that server's health."""
        transfers = get_kv_transfer_group().worker_adapter.transfer_ctx

        def kill_and_load(*args, **kwargs):
            del transfers.submit_retrieve
            os.kill(int(pid_of_lmcache), signal.SIGKILL)
            return transfers.submit_retrieve(*args, **kwargs)

        transfers.submit_retrieve = kill_and_load

    def shorten_timeout_of_lmcache_transfers(self) -> None:
        """Its own setting would hold for the start too, which a busy machine draws out."""
        transfers = get_kv_transfer_group().worker_adapter.transfer_ctx
        transfers.engine_driven_context.mq_timeout = 1.0
