"""Qualifies a build of an engine whose private parts poolkv has not been tested with."""
