import os

# vLLM chooses its platform when it is first imported, and its wheel for GPUs would find none.
os.environ["VLLM_TARGET_DEVICE"] = "cpu"
# Otherwise LMCache and vLLM report their use to their makers' servers.
os.environ["DO_NOT_TRACK"] = "1"
