"""Where the engines enter poolkv's plugins: in every server, whether it uses poolkv or not.

An engine of an unknown version is left alone. It is refused only if it imports a backend.
"""

from __future__ import annotations

from poolkv.integrations._versions import has_known_version


def plug_into_vllm() -> None:
    if has_known_version("vllm"):
        from poolkv.integrations.vllm.weights import register

        register()


def plug_into_sglang() -> None:
    if has_known_version("sglang"):
        from poolkv.integrations.sglang.weights import register

        register()
