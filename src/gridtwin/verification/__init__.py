"""The benchmark, the reference estimator and the promise checker."""
