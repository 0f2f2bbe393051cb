"""Field faults on a power flow and readings that share no code with `gridtwin.simulator`."""
