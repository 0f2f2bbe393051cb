"""Alarms after ISA-18.2: one list for all operators, derived from published versions."""
