"""A `--worker-extension-cls` that tells what a worker has saved."""

import json

from poolkv.integrations._cache import BlockCache
from poolkv.integrations.paged.mover import Mover
from poolkv.integrations.paged.pages import keys_of

_start, _started = Mover.save, []
_save, _saved = BlockCache.save, []


def _note_and_start(mover, values):
    _started.extend(keys_of(values))
    return _start(mover, values)


def _note_and_save(cache, names, blocks, deadline):
    keys = cache._keys(cache._client or cache._connect(deadline), names, deadline.left())
    for name, key, block in zip(names, keys, blocks, strict=True):
        _saved.append((_started.index(name), key.hex(), sum(piece.nbytes for piece in block)))
    return _save(cache, names, blocks, deadline)


Mover.save = _note_and_start
BlockCache.save = _note_and_save


class Saved:
    def take_saved(self) -> str:
        """In the order of the tokens, since batches run side by side, and any may come first."""
        saved = json.dumps([(key, size) for _, key, size in sorted(_saved)])
        _saved.clear()
        return saved
