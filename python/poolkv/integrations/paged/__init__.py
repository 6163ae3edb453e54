"""Moves values between the pool and an engine's paged KV cache. It needs PyTorch, and no engine.

A cache is a list of groups, and a group is a list of layers. A layer is a tensor with a row of
bytes for each page. A value is some pages of one group: all of them in its first layer, then all
of them in the next, and so on. Its bytes are the same whichever way they were moved.
"""

from poolkv.integrations.paged.mover import Mover
from poolkv.integrations.paged.pages import Value

__all__ = ["Mover", "Value"]
