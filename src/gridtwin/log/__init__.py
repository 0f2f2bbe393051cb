"""The replicated log: streams, segments, replication and recovery."""
