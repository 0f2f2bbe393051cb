"""Bitemporal queries, compaction and the archive."""
