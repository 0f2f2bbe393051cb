"""Wire formats and the RPC layer between nodes."""
