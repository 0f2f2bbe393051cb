"""The stages of an area's attempt. Each is a few kernels, with Python only for events, doubts and searches."""
