"""The prefill of a model with the shape of Llama 3 8B, and random weights, into a paged cache."""

import torch
from torch.nn import functional

HIDDEN, INTERMEDIATE, HEADS, KV_HEADS, HEAD_SIZE = 4096, 14336, 32, 8, 128
PAGE_TOKENS = 16
PAGE_BYTES = PAGE_TOKENS * 2 * KV_HEADS * HEAD_SIZE * 2  # Of one layer.


class Model:
    """It has no embeddings and no rotation of positions, which take little of a prefill's time."""

    def __init__(self, layers: int, device: torch.device) -> None:
        def matrix(outputs: int, inputs: int) -> torch.Tensor:
            return torch.randn(outputs, inputs, dtype=torch.bfloat16, device=device) / inputs**0.5

        shapes = [((HEADS + 2 * KV_HEADS) * HEAD_SIZE, HIDDEN), (HIDDEN, HIDDEN)]
        shapes += [(2 * INTERMEDIATE, HIDDEN), (HIDDEN, INTERMEDIATE)]
        self._layers = [[matrix(*shape) for shape in shapes] for _ in range(layers)]

    def prefill(self, cache: torch.Tensor, pages: torch.Tensor) -> None:
        """Of a new prompt that fills the pages. On a GPU it returns before the work is done."""
        tokens = len(pages) * PAGE_TOKENS
        state = torch.randn(tokens, HIDDEN, dtype=torch.bfloat16, device=cache.device)
        for (into, out, up, down), layer_cache in zip(self._layers, cache, strict=True):
            heads = functional.linear(_normal(state), into).view(tokens, -1, HEAD_SIZE)
            layer_cache[pages] = heads[:, HEADS:].reshape(len(pages), -1).view(torch.uint8)
            parts = heads.transpose(0, 1)[None].split([HEADS, KV_HEADS, KV_HEADS], dim=1)
            seen = functional.scaled_dot_product_attention(*parts, is_causal=True, enable_gqa=True)
            state = state + functional.linear(seen[0].transpose(0, 1).flatten(1), out)
            gate, values = functional.linear(_normal(state), up).chunk(2, dim=1)
            state = state + functional.linear(functional.silu(gate) * values, down)


def _normal(state: torch.Tensor) -> torch.Tensor:
    return functional.rms_norm(state, (HIDDEN,))
