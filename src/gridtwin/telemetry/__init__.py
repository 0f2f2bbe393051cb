"""Latest-value tables, expiry, voting and area frames."""
