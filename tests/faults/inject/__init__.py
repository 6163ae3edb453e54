"""A cluster on one machine, and the faults that can be done to it."""
