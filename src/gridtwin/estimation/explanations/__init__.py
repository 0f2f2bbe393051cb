"""Competing explanations of the readings: hypotheses, their score and the search."""
