"""Synthetic grids, ground truth and simulated gateways."""
