"""Estimator workers, the sequencer, and stored versions."""
