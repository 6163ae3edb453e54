"""Where the engines enter poolkv's plugins: in every server, whether it uses poolkv or not.

A build that poolkv does not accept is left alone. It is refused only if it imports a backend.
"""

from __future__ import annotations

from poolkv.integrations._versions import is_accepted


def plug_into_vllm() -> None:
    if is_accepted("vllm"):
        from poolkv.integrations.vllm.weights import register

        register()


def plug_into_sglang() -> None:
    if is_accepted("sglang"):
        from poolkv.integrations.sglang.weights import register

        register()
