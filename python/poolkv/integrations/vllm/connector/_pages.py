"""A worker's KV cache, as bytes. One group's page is a run of bytes in each of its layers."""

from __future__ import annotations

from typing import Any

import torch

from poolkv.integrations.vllm.connector._refusals import check_spec, require


def as_pages(name: str, tensor: torch.Tensor, spec: Any) -> torch.Tensor:
    """A layer's cache with a row of bytes for each page."""
    check_spec(name, spec)
    # Nothing writes the padding after a state, so it holds what some other request left there.
    is_state = type(spec).__name__ == "MambaSpec"
    page_bytes = spec.real_page_size_bytes if is_state else spec.page_size_bytes
    # A kernel may cut each of vLLM's pages into several rows.
    content = page_bytes if is_state else spec.unpadded_page_size_bytes
    rows, rest = divmod(content, tensor[0].nbytes)
    require(rows > 0 and rest == 0, f"the rows of layer {name} are not its pages")
    page, item = tensor[:rows], tensor.element_size()
    last = sum((size - 1) * stride for size, stride in zip(page.shape, page.stride(), strict=True))
    stride = rows * tensor.stride(0) * item
    require(
        (last + 1) * item <= page_bytes <= stride,
        f"a page of layer {name} is not one run of bytes; set VLLM_KV_CACHE_LAYOUT to LBHNC",
    )
    return torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(
        tensor.untyped_storage(),
        tensor.storage_offset() * item,
        (len(tensor) // rows, page_bytes),
        (stride, 1),
    )
