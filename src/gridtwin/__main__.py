"""Runs the command line as `python -m gridtwin`."""

from gridtwin.cli.main import main

if __name__ == "__main__":
    main()
