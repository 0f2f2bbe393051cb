"""Stored versions and answers: their encoding, and how they are read."""
