"""Observability, labels and sigmas."""
