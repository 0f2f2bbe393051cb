"""Each schedule injects its faults into a Trial, and may return sensor IDs whose readings are checked by sensor too."""

import asyncio
import contextlib
import os
import re
import shutil
import sqlite3

import numpy as np

from gridtwin.errors import UnavailableError
from gridtwin.metadata.etcd_values import encode_bytes, encode_value
from gridtwin.metadata.factory import create_store
from gridtwin.model.sensors import SensorKind

A, B, C = "log-0-0", "log-0-1", "log-0-2"


def with_layout(**counts):
    def set_layout(schedule):
        schedule.layout = counts
        return schedule

    return set_layout


def truncate_open_segments(trial, name):
    for path in (trial.data_directory / name).glob("shard-*/open/*"):
        length = len(path.read_bytes().rstrip(b"\0"))
        with path.open("r+b") as file:
            file.truncate(length // 2)


def add_sensor(trial, sensor_id, gateway_index=0):
    """Return a model with one more voltage sensor, which the gateway reports once it knows it."""
    sensors = trial.system.sensors
    row = np.flatnonzero((sensors.kind == SensorKind.VOLTAGE_PU) & (sensors.gateway_index == gateway_index))[0]
    gateway_id, bus_id = (
        sensors.gateway_id[gateway_index].decode(),
        trial.system.grid.buses.id[sensors.element_index[row]],
    )
    trial.values[gateway_id][sensor_id] = (
        trial.values[gateway_id][sensors.id[row].decode()] + trial.random.random() / 1e3
    )
    return trial.model.add_sensor(sensor_id, gateway_id, SensorKind.VOLTAGE_PU, bus_id, 0.004)


async def lose_metadata(trial):
    names = trial.get_names("metadata", "etcd")
    await trial.kill_nodes(*names)
    for name in names:
        shutil.rmtree(trial.data_directory / name)
    await trial.start_nodes(*names)
    await asyncio.sleep(4)


async def restore_metadata(trial):
    for _ in range(6):
        if await trial.run_command("metadata", "restore") == 0:
            return await trial.wait_for_versions()
        await asyncio.sleep(3)
    return trial.report_violation("the metadata store cannot be restored")


@with_layout(spare_count=1)
async def lose_second_copy(trial):
    """The only intact copy of 4 s of readings is on a replica that stays away for longer than replace_after_s."""
    for damage in ("image", "truncate", "delete"):
        await trial.kill_nodes(C)
        image = trial.save_image(A)
        await asyncio.sleep(4)
        await trial.kill_nodes(A, B)
        if damage == "image":
            trial.restore_image(A, image)
        elif damage == "truncate":
            truncate_open_segments(trial, A)
        else:
            shutil.rmtree(trial.data_directory / A / "shard-0/open")
        await trial.start_nodes(A, C)
        await asyncio.sleep(14)
        await trial.check_readings(may_refuse=True)
        await trial.start_nodes(B)
        await trial.wait_for_versions()
        await trial.wait_for_health()


async def restore_after_model_changes(trial):
    """The metadata store is lost after a change, and every node restarts without its copies before the restore."""
    await trial.apply_model(add_sensor(trial, "new-1"))
    await asyncio.sleep(3)
    await lose_metadata(trial)
    await restore_metadata(trial)
    await trial.apply_model(add_sensor(trial, "new-2"))
    await asyncio.sleep(3)
    await lose_metadata(trial)
    await trial.kill_nodes(*trial.get_names())
    await trial.start_nodes(*trial.get_names())
    await asyncio.sleep(10)
    await restore_metadata(trial)
    await trial.apply_model(trial.original)
    await asyncio.sleep(3)
    return ["new-1", "new-2"]


async def restore_with_new_log_disk(trial):
    """One machine, with a log replica, a sequencer and the metadata store, is replaced after a model change."""
    await trial.apply_model(add_sensor(trial, "new-1"))
    await asyncio.sleep(3)
    names = [A, "sequencer-0", "worker-0", "api-0", *trial.get_names("metadata")]
    await trial.kill_nodes(*names)
    for name in names:
        shutil.rmtree(trial.data_directory / name, ignore_errors=True)
    await trial.start_nodes(*names)
    await asyncio.sleep(12)
    await trial.check_readings(may_refuse=True)
    await restore_metadata(trial)
    await asyncio.sleep(3)
    return ["new-1"]


async def power_off_after_absence(trial):
    """A replica misses two changes. After a power loss it must form the quorum, without the machine's copies."""
    await trial.kill_nodes(C)
    await trial.apply_model(add_sensor(trial, "new-1"))
    await trial.apply_model(add_sensor(trial, "new-2"))
    await asyncio.sleep(2)
    names = [name for name in trial.get_names() if name != C]
    await trial.kill_nodes(*names)
    shutil.rmtree(trial.data_directory / "_models")
    await trial.start_nodes(*(name for name in trial.get_names() if name != A))
    await trial.wait_for_versions()
    await trial.start_nodes(A)
    return ["new-1", "new-2"]


@with_layout(shard_count=2)
async def move_sensors(trial):
    """One gateway is offline through all changes. Sensors are removed, added again, and moved between gateways."""
    sensors = trial.system.sensors
    first, last = (sensors.gateway_id[index].decode() for index in (0, -1))
    rows = np.flatnonzero((sensors.kind == SensorKind.VOLTAGE_PU) & (sensors.gateway_index == 0))
    moved_id, removed_id = (sensors.id[row].decode() for row in rows[:2])
    trial.gateways[first].disconnect()
    await trial.apply_model(add_sensor(trial, "new-1"))
    await trial.apply_model(trial.model.remove_sensors(trial.model.sensors.id == removed_id.encode()))
    trial.values[last][moved_id] = trial.values[first][moved_id] + 1e-4
    last_index = np.flatnonzero(trial.model.sensors.gateway_id == last.encode())[0]
    await trial.apply_model(trial.model.change_sensor(moved_id, gateway_index=last_index))
    await asyncio.sleep(2)
    await trial.gateways.pop(first).close()
    await trial.start_gateway(first)
    await asyncio.sleep(3)
    trial.gateways[last].disconnect()
    await trial.apply_model(trial.original)
    await trial.apply_model(trial.model.remove_sensors(trial.model.sensors.gateway_index == 1))
    await asyncio.sleep(2)
    await trial.apply_model(trial.original)
    trial.gateways[last].start()
    await asyncio.sleep(25)
    await trial.run_command("log", "compact")
    return [moved_id, removed_id, "new-1"]


@with_layout(metadata="etcd")
async def restore_old_etcd_images(trial):
    """All machines lose power, and one etcd member returns on an old image before the last one does."""
    first, second, third = trial.get_names("etcd")
    await trial.kill_nodes(third)
    image = trial.save_image(first)
    await asyncio.sleep(8)
    await trial.kill_nodes(*(name for name in trial.get_names() if name != third))
    trial.restore_image(first, image)
    await trial.start_nodes(*(name for name in trial.get_names() if name != second))
    await asyncio.sleep(10)
    await restore_metadata(trial)
    await asyncio.sleep(15)
    await trial.start_nodes(second)
    await trial.wait_for_health(150)


@with_layout(spare_count=2)
async def damage_at_random(trial):
    """One disk at a time is damaged, while another replica crashes, is drained, or misses a model change."""
    names, images = trial.get_names("log"), {}
    for round_index in range(6):
        name, other = trial.random.sample(names, 2)
        images.setdefault(name, trial.save_image(name))
        images.setdefault(other, trial.save_image(other))
        await trial.kill_nodes(other)
        change = asyncio.create_task(trial.apply_model(add_sensor(trial, f"new-{round_index}", round_index)))
        await asyncio.sleep(trial.random.choice([1, 3, 5, 11]))
        await trial.kill_nodes(name)
        paths = sorted(path for path in (trial.data_directory / name).rglob("*") if path.is_file())
        damage = trial.random.choice(["image", "delete", "truncate", "flip", "wipe"])
        if damage == "image":
            trial.restore_image(name, images[name])
        elif damage == "wipe":
            shutil.rmtree(trial.data_directory / name)
        for path in trial.random.sample(paths, min(3, len(paths))) if damage in ("delete", "truncate", "flip") else ():
            trial.log(damage, path.relative_to(trial.data_directory))
            data = bytearray(path.read_bytes())
            offset = trial.random.randrange(len(data.rstrip(b"\0")) or 1)
            data[offset : offset + 1] = bytes(byte ^ 4 for byte in data[offset : offset + 1])
            path.unlink() if damage == "delete" else path.write_bytes(data[:offset] if damage == "truncate" else data)
        await trial.start_nodes(name, other)
        await trial.check_readings(may_refuse=True)
        await change
        await trial.wait_for_health()


@with_layout(metadata="etcd")
async def damage_etcd(trial):
    """One member at a time loses, or has truncated, one of its files."""
    patterns = ["etcd/member/snap/db", "etcd/member/wal/*.wal", "revisions.json", "etcd/member/snap"]
    cases = [(pattern, is_deleted) for pattern in patterns for is_deleted in (True, False)][:-1]
    for pattern, is_deleted in cases[trial.seed % 2 :: 2]:
        name = trial.random.choice(trial.get_names("etcd"))
        await trial.kill_nodes(name)
        await asyncio.sleep(0.5)
        for path in (trial.data_directory / name).glob(pattern):
            trial.log("delete" if is_deleted else "truncate", path.relative_to(trial.data_directory))
            if is_deleted:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            else:
                data = path.read_bytes().rstrip(b"\0")
                path.write_bytes(data[: len(data) // 2])
        await trial.start_nodes(name)
        await trial.wait_for_health(100)


@with_layout(metadata="etcd")
async def fill_etcd_quota(trial):
    """Overwrites one value of 1 MB until etcd raises its space alarm."""
    store, revision = create_store(trial.supervisor.config, trial.supervisor.security), 0
    request = {"key": encode_bytes(b"filler"), "value": encode_value(b"filler", bytes(4), revision, bytes(10**6))}

    async def fill_store():
        while True:
            try:
                await store.post(0, "kv/put", request)
            except UnavailableError as error:
                if "space exceeded" in str(error):
                    return

    await asyncio.gather(*(fill_store() for _ in range(4)))
    trial.log("the quota is exceeded")
    await store.close()
    await trial.wait_for_versions()


@with_layout(spare_count=2)
async def drain_replicas(trial):
    """Two replicas are drained and stopped, the third is killed, and the gateways reboot, around a model change."""
    offline_id = next(iter(trial.gateways))
    trial.gateways[offline_id].disconnect()
    for name in (A, B):
        await trial.run_command("log", "drain", options=[name])
        await trial.kill_nodes(name)
        await trial.apply_model(add_sensor(trial, f"new-{name}"))
    await trial.kill_nodes(C)
    await trial.wait_for_versions()
    for gateway_id in list(trial.gateways):
        await trial.gateways.pop(gateway_id).close()
        await trial.start_gateway(gateway_id)
    await asyncio.gather(*(client.drain(20) for client in trial.gateways.values()))
    await trial.check_readings()
    # Every process loses its memory of the members, and the metadata store is lost too.
    names = [name for name in trial.get_names() if name not in (A, B, C)]
    await lose_metadata(trial)
    await trial.kill_nodes(*names)
    await trial.start_nodes(*names, A, B)
    await asyncio.sleep(8)
    await trial.check_readings(may_refuse=True)
    await trial.start_nodes(C)
    await restore_metadata(trial)


@with_layout(spare_count=2)
async def revive_drained_images(trial):
    """Two former members return on images from before their drains, after the metadata store was lost."""
    images = {name: trial.save_image(name) for name in (A, B)}
    for name in images:
        await trial.run_command("log", "drain", options=[name])
    await asyncio.sleep(3)
    await trial.kill_nodes(A, B)
    for name, image in images.items():
        trial.restore_image(name, image)
    await trial.start_nodes(A, B)
    await trial.check_readings(may_refuse=True)
    await trial.wait_for_health()
    await trial.kill_nodes(A, B)
    await lose_metadata(trial)
    for name, image in images.items():
        trial.restore_image(name, image)
    await trial.start_nodes(A, B)
    await asyncio.sleep(8)
    await trial.check_readings(may_refuse=True)
    await restore_metadata(trial)


@with_layout(spare_count=1)
async def restore_old_machine_image(trial):
    """The metadata store and one replica return on images from before a model change and a drain."""
    (name,) = trial.get_names("metadata")
    images = {item: trial.save_image(item) for item in (name, A, "api-0", "worker-0")}
    await trial.apply_model(add_sensor(trial, "new-1"))
    await trial.run_command("log", "drain", options=[B])
    await asyncio.sleep(3)
    names = trial.get_names() if trial.seed % 2 else list(images)
    await trial.kill_nodes(*names)
    for item, image in images.items():
        trial.restore_image(item, image)
    await trial.start_nodes(*names)
    await asyncio.sleep(10)
    await trial.check_readings(may_refuse=True)
    await restore_metadata(trial)
    await trial.apply_model(add_sensor(trial, "new-2"))
    await asyncio.sleep(2)
    return ["new-1", "new-2"]


@with_layout(metadata="etcd")
async def flip_bits(trial):
    """A stream ID in a catalog, the version in each copy of one etcd member's head, and the copy of a model."""
    await trial.apply_model(add_sensor(trial, "new-1"))
    await trial.kill_nodes(A)
    with contextlib.closing(sqlite3.connect(trial.data_directory / A / "shard-0/catalog.sqlite")) as database:
        count = database.execute("UPDATE streams SET stream_id = (stream_id | 16) - (stream_id & 16)").rowcount
        database.commit()
    trial.log(f"flipped {count} stream IDs")
    await trial.start_nodes(A)
    await trial.wait_for_health()
    for name in trial.get_names("etcd"):
        await trial.kill_nodes(name)
        await asyncio.sleep(0.5)
        path = trial.data_directory / name / "etcd/member/snap/db"
        data, count = re.subn(rb"(?s)(\xa7version\xcc?)(.)", lambda m: m[1] + bytes([m[2][0] ^ 32]), path.read_bytes())
        path.write_bytes(data)
        trial.log(f"flipped {count} versions")
        await trial.start_nodes(name)
        await asyncio.sleep(5)
        await trial.wait_for_health(100)
    await trial.kill_nodes(*trial.get_names())
    for path in (*trial.data_directory.glob("_models/*/*.bin"), *trial.config_path.parent.glob("model/*.bin")):
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 4
        path.write_bytes(data)
        trial.log("flipped", path.relative_to(trial.directory))
    await trial.start_nodes(*trial.get_names())
    await trial.wait_for_versions()


@with_layout(api_count=2, metadata="etcd")
async def upgrade_and_change_model(trial):
    """Needs OLD_SOURCE, the src directory of the previous release."""
    await asyncio.sleep(25)
    (trial.directory / "source").write_text(os.environ["PYTHONPATH"])
    restart = asyncio.create_task(trial.run_command("cluster", "restart"))
    if trial.seed % 2:
        await asyncio.sleep(8)
    else:
        await restart
    await trial.apply_model(add_sensor(trial, "new-1"))
    await restart
    await trial.apply_model(add_sensor(trial, "new-2"))
    await trial.check_readings()
    await lose_metadata(trial)
    await restore_metadata(trial)
    await trial.apply_model(trial.original)
    return ["new-1", "new-2"]


async def change_model_during_crashes(trial):
    """Each change is interrupted at a random moment, by a crash of some nodes or of all."""
    for index in range(8):
        change = asyncio.create_task(trial.apply_model(add_sensor(trial, f"new-{index}", index)))
        await asyncio.sleep(trial.random.uniform(1.2, 3.0))
        names = trial.get_names(*trial.random.choice([(), (), ("sequencer",), ("log",), ("worker",), ("metadata",)]))
        await trial.kill_nodes(*names)
        is_metadata_lost = "metadata-0" in names and trial.random.random() < 0.5
        if is_metadata_lost:
            shutil.rmtree(trial.data_directory / "metadata-0")
        await trial.start_nodes(*names)
        await asyncio.sleep(3)
        await (restore_metadata(trial) if is_metadata_lost else trial.wait_for_versions())
        await change


async def upgrade_and_compare_exports(trial):
    """Needs OLD_SOURCE. A stored version and a stored answer must have the same bytes in every format."""
    version = max(trial.shown)

    async def export_states():
        async with trial.connect(30) as client:
            as_of_us, exports = (await client.get_update(version=version)).as_of_us, {}
            for name in ("json", "csv", "matpower", "arrow", "parquet"):
                exports[f"version.{name}"] = await client.export_state(name, version=version)
                exports[f"answer.{name}"] = await client.export_past_state(as_of_us - 1, version, None, name)
            return exports

    before = await export_states()
    (trial.directory / "source").write_text(os.environ["PYTHONPATH"])
    await trial.kill_nodes(*trial.get_names())
    await trial.start_nodes(*trial.get_names())
    for name, data in (await export_states()).items():
        if data != before[name]:
            (trial.directory / f"old-{name}").write_bytes(before[name])
            (trial.directory / f"new-{name}").write_bytes(data)
            trial.report_violation(f"P8: {name} has changed")
