"""Bitemporal queries: the state at an event time, as known at a version."""
