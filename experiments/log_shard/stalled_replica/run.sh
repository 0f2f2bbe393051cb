#!/usr/bin/env bash
# Like benchmarks/live_path/run.sh, with stalled disks and the gridtwin in PATH.
# Usage: STALLED_NODES=log-0-0,log-0-1,log-0-2 run.sh RUN_DIRECTORY SCENARIO SEED [options of gridtwin bench]
script_directory="$(cd "$(dirname "$0")" && pwd)"
tracer_directory="$script_directory/../../../benchmarks/live_path"
run_directory=$1 scenario=$2 seed=$3
shift 3
mkdir -p "$run_directory"
PYTHONPATH="$script_directory:$tracer_directory" TRACE_DIRECTORY="$run_directory" gridtwin bench "$scenario" --seed "$seed" \
    --skip-accuracy --skip-compaction --read-back-fraction 0.02 --output "$run_directory/report.json" "$@" >"$run_directory/bench.log" 2>&1
python "$tracer_directory/report.py" "$run_directory" samples stalls disks loads figures || tail -c 1500 "$run_directory/bench.log"
