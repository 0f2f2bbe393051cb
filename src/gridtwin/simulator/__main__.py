"""`python -m gridtwin.simulator` is `gridtwin simulate`."""

import sys

from gridtwin.cli.main import main

if __name__ == "__main__":
    sys.argv.insert(1, "simulate")
    main()
