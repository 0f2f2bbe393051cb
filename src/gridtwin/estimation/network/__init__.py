"""An area's model, its topology and its equations."""
