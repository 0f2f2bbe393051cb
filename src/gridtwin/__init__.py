"""A live, distributed state estimator for power grids."""
