"""Each setting, argument and variable of an engine is in the keys, or is listed in harmless/."""

import dataclasses
import re
from pathlib import Path

_READ = re.compile(r"""(?:environ\.get\(|getenv\(|environ\[|_env_var\()\s*["']([A-Z_0-9]+)["']""")


def unjudged(engine: str, names: set[str]) -> list[str]:
    text = (Path(__file__).parent / "harmless" / f"{engine}.txt").read_text()
    return sorted(names.difference(re.sub("#.*", "", text).split()))


def variables_read_in(*folders: Path) -> set[str]:
    files = (each for folder in folders for each in folder.rglob("*.py"))
    return {name for each in files for name in _READ.findall(each.read_text(errors="replace"))}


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
