"""The gateway-facing server of a log node: validation, admission and group commit."""
