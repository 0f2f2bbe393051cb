"""The what-if node: queues, runs and stores failure-spread simulations of one published version."""
