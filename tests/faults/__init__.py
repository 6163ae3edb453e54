"""An independent check of poolkv's promises, on real processes under faults."""
