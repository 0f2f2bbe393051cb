"""State estimation: numerics only, without I/O. See docs/estimation.md."""
