"""Replays simulated telemetry through the telemetry table and the estimator in one process, in virtual time."""
