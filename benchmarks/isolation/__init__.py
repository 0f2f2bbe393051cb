"""Measures what one misbehaving client costs the others, on a cluster that the benchmark starts on loopback."""
