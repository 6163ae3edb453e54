import os

# vLLM chooses its platform when it is first imported, and its wheel for GPUs would find none.
os.environ["VLLM_TARGET_DEVICE"] = "cpu"
