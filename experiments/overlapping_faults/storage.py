"""Schedules for the archive, retention, backups and restores."""

import asyncio
import contextlib
import itertools
import shutil
import sys
import time

from experiments.overlapping_faults.schedules import lose_metadata, restore_metadata, with_layout
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path
from gridtwin.errors import DataDeletedError
from gridtwin.model.times import get_system_time_us
from gridtwin.protocol.batch import READING_DTYPE
from tests.log.harness import flip_byte
from tests.rollout.support import run_command


def with_archive(**settings):
    def set_settings(schedule):
        schedule.log = {"archive_is_redundant": True, "archive_after_s": 1.0, "segment_bytes": 100_000} | settings
        return schedule

    return set_settings


async def kill_command(trial, pattern, *arguments):
    """Send SIGKILL to `gridtwin` shortly after the number of files that match `pattern` has changed."""
    file_count = len(list(trial.directory.glob(pattern)))
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "gridtwin", *map(str, arguments))
    while process.returncode is None and len(list(trial.directory.glob(pattern))) == file_count:
        await asyncio.sleep(0.005)
    await asyncio.sleep(trial.random.uniform(0, 0.05))
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    trial.log(arguments[0], "ended with status", await process.wait())


@with_archive()
async def kill_during_archiving(trial):
    """Log nodes get SIGKILL while an upload's temporary file exists. Readings stay local for their first 75 s."""
    await asyncio.sleep(80)
    for _ in range(14):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(8):
                while not list(trial.directory.glob("archive/temporary/*")):
                    await asyncio.sleep(0.001)
        await trial.kill_nodes(*(names := trial.random.sample(trial.get_names("log"), trial.random.randint(1, 3))))
        for path in trial.directory.glob("archive/temporary/*"):
            path.unlink(missing_ok=True)
        await trial.start_nodes(*names)
        await trial.wait_for_versions()
    await asyncio.sleep(10)
    trial.log("archived objects of readings:", len(list(trial.directory.glob("archive/*/live/*"))))


@with_archive()
@with_layout(metadata="etcd")
async def kill_backup_and_restore(trial):
    """Afterwards the restored cluster loses its metadata store."""
    location, directory = trial.directory / "backup", trial.config_path.parent
    await asyncio.sleep(10)
    for _ in range(4):
        await kill_command(trial, "backup/shard-0/*/*", "backup", trial.config_path, location)
    await trial.run_command("backup", options=[location])
    for task in trial.tasks:
        task.cancel()
    for client in trial.gateways.values():
        await client.drain(20)
    await trial.run_command("backup", options=[location])
    await trial.kill_nodes(*trial.get_names())
    shutil.rmtree(directory)
    shutil.rmtree(trial.directory / "archive")
    arguments = "restore", location, directory, "--archive", trial.directory / "archive"
    for _ in range(3):
        await kill_command(trial, "archive/shard-0/*/*", *arguments)
    trial.log(*await run_command(*arguments))
    await trial.start_nodes(*trial.get_names())
    trial.tasks = [asyncio.create_task(loop()) for loop in trial.get_loops()]
    await trial.wait_for_versions()
    await lose_metadata(trial)
    await restore_metadata(trial)


@with_archive(retention_s=120.0)
async def expire_around_overrides(trial):
    """An override, a withdrawal, the model and readings that were replayed late must outlive a full restart."""
    kept_id, withdrawn_id = (name.decode() for name in trial.system.sensors.id[:2])
    async with trial.connect() as client:
        await client.suppress_sensor(kept_id, reason="kept", duration_s=3600)
        await client.suppress_sensor(withdrawn_id, reason="withdrawn", duration_s=3600)
        await asyncio.sleep(15)
        await client.withdraw_override("suppression", withdrawn_id, reason="done")
    await asyncio.sleep(140)
    gateway_id, old_us = next(iter(trial.gateways)), get_system_time_us() - 3_600_000_000
    trial.gateways[gateway_id].submit_encoded(bytes(READING_DTYPE.itemsize), old_us, 0)
    await asyncio.sleep(30)
    trial.acknowledged[gateway_id] -= (replayed := {row for row in trial.acknowledged[gateway_id] if row[1] == old_us})
    await trial.kill_nodes(*trial.get_names())
    shutil.rmtree(trial.data_directory / "log-0-1")
    await trial.start_nodes(*trial.get_names())
    await trial.wait_for_versions()
    async with trial.connect(30) as client:
        if (reasons := [item.reason for item in await client.list_overrides()]) != ["kept"]:
            trial.report_violation(f"the overrides have {reasons=}")
        if len(await client.read_readings(old_us - 1, old_us + 1, gateway_id=gateway_id)) != len(replayed):
            trial.report_violation(f"{replayed=} is missing")
        with contextlib.suppress(DataDeletedError):
            await client.read_readings(trial.start_us, get_system_time_us(), gateway_id=gateway_id)
            trial.report_violation("nothing has expired")
    trial.start_us, trial.jobs = get_system_time_us() - 60_000_000, {}
    for rows in trial.acknowledged.values():
        rows -= {row for row in rows if row[1] < trial.start_us}
    trial.shown = dict(sorted(trial.shown.items())[-100:])
    trial.answers = {key: value for key, value in trial.answers.items() if key[0] > trial.start_us}


@with_archive()
async def damage_archive(trial):
    """While objects are damaged or missing, a read is complete or refused. Afterwards they are copied back."""
    await asyncio.sleep(95)
    paths = sorted(trial.directory.glob("archive/shard-0/*/*"))
    trial.log("archived objects of readings:", sum(path.parent.name == "live" for path in paths))
    for suffix, is_missing in itertools.product((".parquet", ".index"), (False, True)):
        intact = {path: path.read_bytes() for path in paths if path.suffix == suffix}
        for path, data in intact.items():
            path.unlink() if is_missing else flip_byte(path, trial.random.randrange(len(data)))
        await trial.check_readings(may_refuse=True)
        for path, data in intact.items():
            path.write_bytes(data)
        await trial.wait_for_health()


async def damage_copy(trial, pattern):
    """Damage one file, and wait until scrubbing has repaired it, or it has moved on."""
    if not (paths := sorted(trial.directory.glob(pattern))):
        return
    with contextlib.suppress(FileNotFoundError):
        data = (path := trial.random.choice(paths)).read_bytes()
        flip_byte(path, offset := trial.random.randrange(min(len(data), 100)))
        trial.log("damaged", path.relative_to(trial.directory), "at", offset)
        damaged, deadline_s = path.read_bytes(), time.monotonic() + 60
        while path.read_bytes() == damaged:
            if time.monotonic() > deadline_s:
                trial.report_violation(f"{path} is not repaired")
                return
            await asyncio.sleep(0.2)


async def replace_disk(trial, role):
    await trial.kill_nodes(name := trial.random.choice(trial.get_names(role)))
    shutil.rmtree(trial.data_directory / name)
    await trial.start_nodes(name)


async def restart_log_nodes(trial):
    await trial.kill_nodes(*(names := trial.random.sample(trial.get_names("log"), trial.random.randint(1, 3))))
    await trial.start_nodes(*names)


async def unmount_location(trial):
    (path := trial.directory / trial.random.choice(["archive", "mirror"])).rename(trial.directory / "unmounted")
    trial.log("unmounted", path.name)
    await asyncio.sleep(5)
    shutil.rmtree(path, ignore_errors=True)
    (trial.directory / "unmounted").rename(path)


async def read_commands(trial):
    """Return the overrides, the acknowledged alarms and the audit records of both."""
    async with OperatorClient(get_profile_path(trial.config_path, "administrator"), timeout_s=30) as client:
        alarms = (await client.list_alarms()).alarms
        return (
            {item.reason for item in await client.list_overrides()},
            {(item.id, item.acknowledged_at) for item in alarms if item.acknowledged_at},
            {item.id for item in await client.list_audit_records(limit=1000) if "what-if" not in item.path},
        )


@with_archive(archive_mirror="mirror", retention_s=120.0, scrub_interval_s=0.5)
@with_layout(api_count=2, spare_count=0)
async def mix_storage_faults(trial):
    """One fault at a time, during compaction, archiving, retention and backups. The restore must have everything."""
    location, directory = trial.directory / "backup", trial.config_path.parent
    await (silent := trial.gateways.pop(min(trial.gateways))).drain(20)
    await silent.close()
    await asyncio.sleep(20)  # The alarms of the start have ended by then.
    async with trial.connect(30) as client:
        while not (alarms := [item for item in (await client.list_alarms()).alarms if item.state == "unacknowledged"]):
            await asyncio.sleep(1)
        await client.acknowledge_alarms(alarms)
    faults = [
        lambda: damage_copy(trial, "cluster/data/log-0-*/shard-0/sealed/[lb]*/*/*"),
        lambda: damage_copy(trial, "archive/shard-0/*/*"),
        lambda: damage_copy(trial, "mirror/shard-0/*/*"),
        lambda: replace_disk(trial, "log"),
        lambda: replace_disk(trial, "api"),
        lambda: restart_log_nodes(trial),
        lambda: unmount_location(trial),
        lambda: kill_command(trial, "backup/shard-0/*/*", "backup", trial.config_path, location),
    ]
    if not (expected := await read_commands(trial))[1]:
        trial.report_violation("no alarm is acknowledged")
    for number, fault in enumerate(trial.random.sample(2 * faults, 2 * len(faults))):
        if number % 8 == 0:
            async with trial.connect(30) as client:
                await client.suppress_sensor(
                    trial.system.sensors.id[number].decode(), reason=f"round {number}", duration_s=3600
                )
            expected = tuple(old | new for old, new in zip(expected, await read_commands(trial), strict=True))
        await asyncio.sleep(6)  # The run has to outlast the retention time.
        await fault()
        await trial.wait_for_health(90)
        if await trial.run_command("backup", options=[location]):
            trial.report_violation("a backup failed")
    for task in trial.tasks:
        task.cancel()
    for client in trial.gateways.values():
        await client.drain(20)
    if await trial.run_command("backup", options=[location, "--verify"]):
        trial.report_violation("the last backup failed")
    trial.log("overrides, acknowledged alarms and audit records:", *map(len, expected))
    await check_retained_data(trial, expected)
    await trial.kill_nodes(*trial.get_names())
    for path in (directory, trial.directory / "archive", trial.directory / "mirror"):
        shutil.rmtree(path)
    trial.log(*await run_command("restore", location, directory, "--archive", trial.directory / "archive"))
    await trial.start_nodes(*trial.get_names())
    trial.tasks = [asyncio.create_task(loop()) for loop in trial.get_loops()]
    await trial.wait_for_versions()
    await check_commands(trial, expected)


async def check_commands(trial, expected):
    if any(missing := [old - new for old, new in zip(expected, await read_commands(trial), strict=True)]):
        trial.report_violation(f"overrides, alarms or audit records are {missing=}")


async def check_retained_data(trial, expected_commands):
    await check_commands(trial, expected_commands)
    async with trial.connect(30) as client:
        with contextlib.suppress(DataDeletedError):
            await client.read_readings(trial.start_us, get_system_time_us(), gateway_id=max(trial.gateways))
            trial.report_violation("nothing has expired")
    start_us, acknowledged = trial.start_us, trial.acknowledged
    trial.start_us = get_system_time_us() - 100_000_000
    trial.acknowledged = {
        name: {row for row in rows if row[1] >= trial.start_us} for name, rows in acknowledged.items()
    }
    await trial.check_readings()
    trial.start_us, trial.acknowledged = start_us, acknowledged
