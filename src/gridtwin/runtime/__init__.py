"""Services of every node process: configuration, credentials, clock, logging and metrics."""
