"""State estimation numerics. This package does no I/O."""
