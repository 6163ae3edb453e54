"""Clients that write down all that they send and get."""
