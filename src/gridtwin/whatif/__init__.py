"""Failure-spread simulation on one published version."""
