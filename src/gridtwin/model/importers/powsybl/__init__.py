"""PSS/E RAW, CGMES and XIIDM files, which pypowsybl reads in a child process."""
