"""Traces the phases of every attempt on real workers.

PYTHONPATH=experiments/attempt_trace TRACE_DIRECTORY=/tmp/trace gridtwin bench scenarios/storm.toml
python experiments/attempt_trace/report.py /tmp/trace
"""

import os
import sys

if "TRACE_DIRECTORY" in os.environ and sys.orig_argv[-1].startswith("worker"):
    from gridtwin.runtime.process import configure_environment

    configure_environment()
    from tracer import install_tracer

    install_tracer(os.path.join(os.environ["TRACE_DIRECTORY"], sys.orig_argv[-1] + ".jsonl"))
