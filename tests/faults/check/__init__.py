"""Holds a record against the promises. Needs no cluster."""
