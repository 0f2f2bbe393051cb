"""The topology processor, which gives the estimator a bus-branch model of a node-breaker one (docs/substations.md)."""
