"""Cluster initialization, the node entry point and the process supervisor."""
