"""Decides which crew reports a version applies. `core` has the rules."""
