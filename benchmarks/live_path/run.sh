#!/usr/bin/env bash
# Runs one traced scenario with the gridtwin of the working directory's checkout, and prints where the time went.
# Usage: run.sh RUN_DIRECTORY SCENARIO SEED [options of gridtwin bench]
# RUN_DIRECTORY should be in memory, so that the tracer never waits for the disk.
script_directory="$(cd "$(dirname "$0")" && pwd)"
run_directory=$1 scenario=$2 seed=$3
shift 3
mkdir -p "$run_directory"
export PATH="$PWD/.venv/bin:$PWD/.tools/bin:$PATH"
PYTHONPATH="$script_directory" TRACE_DIRECTORY="$run_directory" timeout "${TIMEOUT_S:-400}" gridtwin bench "$scenario" --seed "$seed" \
    --skip-compaction --read-back-fraction 0.02 --output "$run_directory/report.json" "$@" >"$run_directory/bench.log" 2>&1
if [ -f "$run_directory/report.json" ]; then
    python "$script_directory/report.py" "$run_directory"
else
    tail -c 1500 "$run_directory/bench.log"
fi
