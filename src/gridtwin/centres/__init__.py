"""Copies overrides, alarm commands, credentials and models between the two centres of a pair."""
