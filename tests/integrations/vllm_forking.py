"""The `vllm` command, made cheaper: it imports vLLM once, and forks its other processes."""

import os

from vllm.entrypoints.cli.main import main
from vllm.model_executor.layers.mamba.mamba_mixer2 import MambaMixer2
from vllm.model_executor.models import registry
from vllm.platforms import current_platform

_check = current_platform.check_and_update_config


def _go_on_forking(config):
    _check(config)
    os.environ["VLLM_WORKER_MULTIPROC_METHOD"] = "fork"


current_platform.check_and_update_config = _go_on_forking
registry._run_in_subprocess = lambda inspect: inspect()
# The CPU build has no kernel that gives Mamba's state from within a step, and crashes on a prompt.
if "get_kv_cache_spec" in vars(MambaMixer2):
    del MambaMixer2.get_kv_cache_spec

if __name__ == "__main__":
    main()
