"""Reads field devices over IEC 60870-5-104, DNP3 and IEEE C37.118.2, and reports their values to a cluster."""
