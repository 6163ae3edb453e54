import os
from importlib.metadata import version

# From 0.34 on, vLLM prepares a step's inputs with Triton even on a CPU. Its interpreter will do.
if tuple(map(int, version("vllm").split(".")[:2])) >= (0, 34):
    os.environ |= {"CUDA_VISIBLE_DEVICES": "", "TRITON_INTERPRET": "1"}
    os.environ["VLLM_RELOAD_MODE"] = "layerwise"  # The only one in which 0.36 reloads on a CPU.
