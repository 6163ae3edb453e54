"""The `vllm` command, with prefix caching left on for latent attention.

The CPU build turns it off, since without AMX it cannot prefill after a hit. But it can decode after
one, which serves a prompt that is one token longer than its hit.
"""

from vllm.entrypoints.cli.main import main
from vllm.platforms import current_platform

_check = current_platform.check_and_update_config


def _keep_prefix_caching(config):
    _check(config)
    config.cache_config.enable_prefix_caching = True


current_platform.check_and_update_config = _keep_prefix_caching

if __name__ == "__main__":
    main()
