"""Applies every check to the records of a run."""

from pathlib import Path

import numpy as np

from gridtwin.errors import InvalidInputError
from gridtwin.simulator.scenario import Scenario
from gridtwin.simulator.simulation import Simulation
from gridtwin.verification.check_servers import check_servers
from gridtwin.verification.check_storage import check_storage
from gridtwin.verification.check_subscribers import check_common_content, check_polls, check_staleness, check_subscriber
from gridtwin.verification.freshness import measure_freshness
from gridtwin.verification.records import UPDATE_DTYPE, Record, Run
from gridtwin.verification.report import Report, build_report
from gridtwin.verification.serialization import load_document, save_document
from gridtwin.verification.summary import Findings, Summary, merge_summaries

RECORD_SUFFIX = ".record"
SUBSCRIBER_PARTS = ("clients", "inspector", "prober")


def create_simulation(run: Run) -> Simulation:
    return Simulation(run.scenario, run.seed, run.start_time_us)


def summarize_record(simulation: Simulation, record: Record, skips_accuracy: bool = False) -> Summary:
    """Check one participant's record, without any other participant's."""
    findings = Findings()
    if record.storage is not None:
        check_storage(simulation, record.storage, findings)
    for subscriber in record.subscribers:
        check_subscriber(simulation, subscriber, findings)
        measure_freshness(simulation, subscriber, findings)
        findings.add_sum("client_count", 1)
    if record.inspector is not None:
        # Only the inspector pays for importing SciPy and the reference estimator.
        from gridtwin.verification.check_inspector import check_inspector

        check_inspector(simulation, record.inspector, findings, skips_accuracy)
    if record.prober is not None:
        polls = record.prober.polls
        findings.merge(record.prober.findings)
        check_polls(simulation, polls, polls, findings)
        check_staleness(simulation, "an HTTP poll", polls["sent_at_us"], polls, polls["is_stale"], findings)
    if record.servers is not None:
        check_servers(simulation, record.servers, findings)
    else:
        findings.add_sum(f"{record.participant.part}_cores", record.cpu_cores)
    return Summary(
        record.participant, record.run.compute_id(), record.run.start_time_us, record.clock_offset_ms, findings
    )


def compare_records(simulation: Simulation, records: list[Record]) -> Findings:
    """P6 between clients. The order of events in different processes is known only if they share a clock."""
    findings = Findings()
    subscribers = [subscriber for record in records for subscriber in record.subscribers]
    subscribers += [record.inspector.subscriber for record in records if record.inspector]
    if not subscribers:
        return findings
    check_common_content(subscribers, simulation.system.partition.area_count, findings)
    updates = np.concatenate([subscriber.updates for subscriber in subscribers], dtype=UPDATE_DTYPE)
    for record in records:
        if record.prober is not None and len({other.host_name for other in records}) == 1:
            check_polls(simulation, record.prober.polls, updates, findings)
    return findings


def load_records(directory: Path, parts: tuple[str, ...] = ("*",)) -> list[Record]:
    paths = sorted(path for part in parts for path in directory.rglob(f"{part}-*{RECORD_SUFFIX}"))
    if not paths:
        raise InvalidInputError(f"{directory} has no *{RECORD_SUFFIX} files; write them with `gridtwin bench --record`")
    return [load_document(path, Record) for path in paths]


def finish_participant(
    simulation: Simulation,
    record: Record,
    summary_path: Path,
    record_directory: Path | None,
    skips_accuracy: bool = False,
) -> None:
    if record_directory is not None:
        record_directory.mkdir(parents=True, exist_ok=True)
        save_document(record, record_directory / f"{record.participant.name}{RECORD_SUFFIX}")
    save_document(summarize_record(simulation, record, skips_accuracy), summary_path)


def merge_report(scenario: Scenario, seed: int, directory: Path, additional: Findings) -> Report:
    """Return the report of the summaries (every *.json file) under `directory`."""
    summaries = [load_document(path, Summary) for path in sorted(directory.rglob("*.json"))]
    if not summaries:
        raise InvalidInputError(f"{directory} has no summaries (*.json)")
    findings, run = merge_summaries(summaries), Run(scenario, seed, summaries[0].start_time_us)
    if run.compute_id() != summaries[0].run_id:
        raise InvalidInputError(
            f"the summaries in {directory} are of another scenario, other --set values or not {seed=}"
        )
    findings.merge(additional)
    return build_report(create_simulation(run), findings)


def verify_records(directory: Path, skips_accuracy: bool = False) -> Report:
    """Repeat every check on the saved records of one run. No cluster is needed."""
    records = load_records(directory)
    simulation = create_simulation(records[0].run)
    if any(record.run != records[0].run for record in records):
        raise InvalidInputError(f"the records in {directory} are of different runs")
    findings = merge_summaries([summarize_record(simulation, record, skips_accuracy) for record in records])
    findings.merge(compare_records(simulation, records))
    return build_report(simulation, findings)
