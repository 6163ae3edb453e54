"""One of two ranks. The first backs pages up, before and after a write to the second's weights."""

import sys
from pathlib import Path

import torch
from sglang.srt.managers.scheduler import Scheduler
from test_sglang import Rank, in_sglang

from engines import PATIENT, documented_config
from poolkv.integrations.sglang import weights as sglang_weights


def pages_backed_up(rank, is_first):
    rank.scheduler.run_batch()
    if is_first:
        indices = rank.start_backup()
    acks = rank.controller.ack_backup_queue
    is_waiting = torch.tensor(1)
    while is_waiting:
        rank.scheduler.ingest_requests()
        is_waiting = torch.tensor(int(is_first and acks.empty()))
        torch.distributed.all_reduce(is_waiting)
    return len(rank.pages_at(indices[: acks.get().completed_tokens])) if is_first else 0


def main(number, folder, socket):
    store = torch.distributed.FileStore(str(Path(folder, "ranks")), 2)
    with in_sglang(folder, store, int(number), ranks=2):
        sglang_weights.watcher.is_wanted = True
        scheduler = Scheduler(folder)
        rank = Rank(documented_config("sglang", socket, **PATIENT), tp_rank=int(number))
        rank.scheduler, is_first = scheduler, number == "0"
        before = pages_backed_up(rank, is_first)
        if not is_first:
            scheduler.runner.model.weight.numpy()[...] += 1  # Nothing counts this.
        print("backed up:", before, pages_backed_up(rank, is_first), flush=True)
        rank.controller.detach_storage_backend()


if __name__ == "__main__":
    main(*sys.argv[1:])
