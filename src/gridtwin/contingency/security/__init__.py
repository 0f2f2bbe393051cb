"""N-1 security analysis: the state after each single outage, without the cascade that may follow."""
