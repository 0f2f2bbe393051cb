"""The independent checker: a reference estimator, promise checks, and the benchmark that applies them."""
