"""Replays simulated telemetry through the telemetry table and the estimator in one process, in virtual time."""

from gridtwin.runtime.process import configure_environment

configure_environment()  # Otherwise BLAS starts a spinning thread on every core.
