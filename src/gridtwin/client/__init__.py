"""Client libraries for gateways and operators."""
