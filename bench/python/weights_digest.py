"""Times the digest of one rank's share of a Llama of 70 billion parameters.

See python/poolkv/integrations/README.md.
"""

import argparse
import time

import torch

from poolkv.integrations._digest import digest

HIDDEN, INTERMEDIATE, KV_WIDTH, VOCABULARY = 8192, 28672, 1024, 128256


def share_of_model(ranks: int, layers: int, device: str) -> list[tuple[str, torch.Tensor]]:
    widths = [VOCABULARY] * 2 + [
        HIDDEN + 2 * KV_WIDTH,
        HIDDEN,
        2 * INTERMEDIATE,
        INTERMEDIATE,
    ] * layers
    shapes = [(width // ranks, HIDDEN) for width in widths] + [(HIDDEN,)] * (2 * layers + 1)
    return [
        (str(index), torch.randn(shape, dtype=torch.bfloat16, device=device))
        for index, shape in enumerate(shapes)
    ]


def timed(tensors: list[tuple[str, torch.Tensor]]) -> tuple[str, float]:
    began = time.perf_counter()
    return digest(tensors), time.perf_counter() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--layers", type=int, default=80)
    parser.add_argument("--device", default="cuda")
    flags = parser.parse_args()
    tensors = share_of_model(flags.ranks, flags.layers, flags.device)
    print(f"{sum(tensor.nbytes for _, tensor in tensors) / 1e9:.1f} GB")
    names = set()
    for _ in range(3):
        (name, new), (again, known) = timed(tensors), timed(tensors)
        assert again == name and name not in names
        names.add(name)
        print(f"new weights: {new:.2f} s, unchanged: {known * 1000:.0f} ms")
        tensors[9][1].view(torch.int16)[5, 7] += 1


if __name__ == "__main__":
    main()
