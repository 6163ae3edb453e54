"""A `--worker-extension-cls` that tells what a worker has saved."""

import json

from poolkv.integrations._cache import BlockCache

_save, _saved = BlockCache.save, []


def _note_and_save(cache, names, blocks, deadline):
    for key, block in zip(cache._keys(names), blocks, strict=True):
        _saved.append((key.hex(), sum(piece.nbytes for piece in block)))
    return _save(cache, names, blocks, deadline)


BlockCache.save = _note_and_save


class Saved:
    def take_saved(self) -> str:
        saved = json.dumps(_saved)
        _saved.clear()
        return saved
