"""Sparse factorization and covariances."""
