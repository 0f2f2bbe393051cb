"""The gridtwin command."""
