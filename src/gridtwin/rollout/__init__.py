"""Changes the model of a running cluster."""
