"""N-1 on the cluster. The what-if nodes divide each run without a leader, and exchange the results."""
