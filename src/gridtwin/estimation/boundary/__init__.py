"""The merge tree, and the messages between workers."""
