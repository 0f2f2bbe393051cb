"""Advances old readings to the as-of time, by the physical events that newer readings have shown."""
