"""Incremental backups of a running cluster, and their restoration."""
