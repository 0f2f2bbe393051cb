"""Grid, sensor, partition, frame and state data types, with their file formats."""
