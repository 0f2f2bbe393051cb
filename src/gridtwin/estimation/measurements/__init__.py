"""What the readings say: values, variances and the status of gateways."""
