"""Each setting, argument and variable of an engine is in the keys, or is listed as harmless."""

import dataclasses
from pathlib import Path

from poolkv.integrations._judged import variables_read_in


def outside_vllms_keys() -> set[str]:
    import vllm
    from vllm import config, envs
    from vllm.v1.engine import EngineCoreRequest

    from poolkv.integrations.vllm.weights.facts import UNLISTED_VARIABLES

    read = variables_read_in(Path(vllm.__file__).parent) | envs.environment_variables.keys()
    names = {
        each for each in read - envs.compile_factors().keys() if not UNLISTED_VARIABLES.match(each)
    }
    for part in (config.CompilationConfig, config.ParallelConfig, config.SchedulerConfig):
        names.update(field.name for field in dataclasses.fields(part))
    for part in (EngineCoreRequest, vllm.PoolingParams, vllm.SamplingParams):
        names.update(part.__struct_fields__)
    return names
