"""Replays field faults from an outside power flow, among them faults for which the estimator has no hypothesis.

    python -m benchmarks.outside --faults unforeseen --count 10 --list
    python -m benchmarks.outside --faults busbar_split --show 3

Each fault runs with the seeds from `--first-seed` on. The exit status is 1 if a case fails.
"""

import argparse
import asyncio
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.outside.cases import create_field, judge_states, replay_field
from benchmarks.outside.cluster import run_cluster
from benchmarks.outside.faults import DESIGNED_FAULTS, FAULTS, UNFORESEEN_FAULTS
from benchmarks.outside.points import TIMINGS
from benchmarks.replay.details import print_versions
from benchmarks.replay.instances import Result, print_result, print_table


def run_case(arguments, case):
    try:
        field = create_field(*case, arguments.timing)
        samples, past_states = (run_cluster(field), {}) if arguments.cluster else asyncio.run(replay_field(field))
        result, errors = judge_states(*case, field, samples, past_states)
    except Exception:
        return Result(case[1], case[:1], exception=traceback.format_exc(limit=-3))
    if arguments.show is not None:
        print_versions(field, field.is_ever_corrupt, samples, errors)
    return result


def has_failed(result):
    """Unknown is a correct outcome of an unforeseen fault, so its coverage is only reported."""
    return bool(set(result.list_failures()) - ({"coverage"} if result.faults[0] in UNFORESEEN_FAULTS else set()))


def parse_arguments():
    def split_faults(text):
        names = {"designed": DESIGNED_FAULTS, "unforeseen": UNFORESEEN_FAULTS}.get(text) or text.split(",")
        if unknown := set(names) - set(FAULTS):
            raise argparse.ArgumentTypeError(f"faults={sorted(unknown)} are unknown")
        return list(names)

    epilog = f"designed: {' '.join(DESIGNED_FAULTS)}\n\nunforeseen: {' '.join(UNFORESEEN_FAULTS)}"
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", type=split_faults, default=list(FAULTS), help="separated by commas, or a group")
    parser.add_argument("--timing", choices=TIMINGS, help="for every fault")
    parser.add_argument("--count", type=int, default=4, help="of seeds for each fault")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--cluster", action="store_true", help="through GatewayClient and a cluster on loopback")
    parser.add_argument("--list", action="store_true", help="describe each case that fails")
    parser.add_argument("--show", type=int, metavar="SEED", help="print the versions of the first fault with this seed")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    run = partial(run_case, arguments)
    if arguments.show is not None:
        print_result(result := run((arguments.faults[0], arguments.show)))
        return has_failed(result)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    cases = [(fault, seed) for fault in arguments.faults for seed in seeds]
    results = [run(cases[0])]  # Loads the kernels once, before the processes fork.
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results += pool.map(run, cases[1:])
    for result in results:
        if result.exception or (arguments.list and has_failed(result)):
            print_result(result)
    groups = {fault: [result for result in results if result.faults == (fault,)] for fault in arguments.faults}
    print_table(groups | {"all": results})
    return any(map(has_failed, results))


if __name__ == "__main__":
    sys.exit(main())
