"""Checks a switching order: steps that apply in sequence to one version."""
