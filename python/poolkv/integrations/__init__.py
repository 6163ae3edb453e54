"""Backends for inference engines. Each module is named after the engine that loads it."""
