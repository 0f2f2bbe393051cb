"""Reads a file with pypowsybl in a child process. It is outside `importers`, whose imports would delay that child."""
