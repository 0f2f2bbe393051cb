"""Installs the tracer in the nodes and clients of a benchmark if TRACE_DIRECTORY is set. See run.sh."""

import os
import re
import sys

if "TRACE_DIRECTORY" in os.environ:
    is_node = re.fullmatch(r"(worker|sequencer|api|log)-[\w-]+", sys.orig_argv[-1])
    if is_node or "--part=clients" in sys.orig_argv:
        from gridtwin.runtime.process import configure_environment

        configure_environment()
        from live_path_tracer import install_tracer

        install_tracer(os.environ["TRACE_DIRECTORY"], sys.orig_argv[-1] if is_node else f"clients-{os.getpid()}")
