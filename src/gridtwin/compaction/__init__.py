"""Rewrites the log's sealed segments of readings as Parquet, and rebuilds their entries from it."""
