"""Runs a command with a block device that stalls, in $STALLED_DIRECTORY. It needs root and its own mount namespace.

The device is a loop device whose file is on another file system, which is frozen for each stall. Both are in memory, so
that the machine's own disk adds no stalls. With `--bytes-per-s`, the stalls are those of a token bucket.
"""

import argparse
import contextlib
import fcntl
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
SECTOR_BYTES = 512
START_BYTES = 200e6
"""The stalls begin once this much has been written, so that the cluster has started."""
POLL_INTERVAL_S = 0.002
BURST_S = 0.02


def mount_image(stack, image_path, size_bytes, has_journal=False):
    """Return the mount point and the name of the loop device."""
    with image_path.open("wb") as file:
        file.truncate(size_bytes)
    feature = "has_journal" if has_journal else "^has_journal"
    subprocess.run(["mkfs.ext4", "-q", "-O", feature, "-E", "nodiscard,lazy_journal_init", image_path], check=True)
    command = ["losetup", "--find", "--show", "--direct-io=on", image_path]
    device = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    stack.callback(subprocess.run, ["losetup", "--detach", device])
    (directory := image_path.with_suffix("")).mkdir()
    subprocess.run(["mount", "-o", "noinit_itable", device, directory], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", directory])
    return directory, Path(device).name


def read_written_bytes(device_name):
    return SECTOR_BYTES * int(Path("/sys/block", device_name, "stat").read_text().split()[6])


def freeze_file_system(descriptor, duration_s):
    fcntl.ioctl(descriptor, FIFREEZE)
    try:
        time.sleep(duration_s)
    finally:
        fcntl.ioctl(descriptor, FITHAW)


def stall_device(process, descriptor, device_name, options):
    generator, start_bytes = random.Random(0), read_written_bytes(device_name)
    while process.poll() is None and read_written_bytes(device_name) < start_bytes + START_BYTES:
        time.sleep(0.1)
    written_bytes, available_s = read_written_bytes(device_name), time.monotonic()
    stall_due_s = available_s + options.period_s
    while process.poll() is None:
        time.sleep(POLL_INTERVAL_S)
        previous_bytes, written_bytes, now_s = written_bytes, read_written_bytes(device_name), time.monotonic()
        available_s = max(available_s, now_s - BURST_S) + (written_bytes - previous_bytes) / options.bytes_per_s
        if options.stall_s and now_s >= stall_due_s:
            print(f"stall at {time.time():.3f}", file=sys.stderr)
            freeze_file_system(descriptor, options.stall_s)
            stall_due_s = now_s + options.period_s * generator.uniform(0.8, 1.2)
        elif available_s > now_s:
            freeze_file_system(descriptor, available_s - now_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stall-s", type=float, default=0.0)
    parser.add_argument("--period-s", type=float, default=5.0)
    parser.add_argument("--bytes-per-s", type=float, default=float("inf"))
    parser.add_argument("--journal", action="store_true")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True)))
        outer_directory, _ = mount_image(stack, root / "outer.image", 64 << 30)
        directory, device_name = mount_image(stack, outer_directory / "inner.image", 48 << 30, options.journal)
        descriptor = os.open(outer_directory, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        process = stack.enter_context(
            subprocess.Popen(options.command, env=os.environ | {"STALLED_DIRECTORY": directory})
        )
        stall_device(process, descriptor, device_name, options)


if __name__ == "__main__":
    main()
