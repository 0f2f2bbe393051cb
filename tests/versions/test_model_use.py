"""K73: every node marks its model as used at each poll of the head, which blocked its event loop on a stalled disk."""

import os
import threading
from types import SimpleNamespace

from gridtwin.model.storage import MANIFEST_NAME
from gridtwin.versions.models.follower import ModelFollower
from gridtwin.versions.models.store import COPIES_DIRECTORY_NAME
from tests.log.harness import wait_until


async def test_the_use_of_a_model_is_recorded_outside_of_the_event_loop(tmp_path, monkeypatch):
    manifest_path = tmp_path / COPIES_DIRECTORY_NAME / "hash" / MANIFEST_NAME
    manifest_path.parent.mkdir(parents=True)
    manifest_path.touch()
    os.utime(manifest_path, (0, 0))
    threads, set_times = [], os.utime

    def record_thread(path):
        threads.append(threading.current_thread())
        set_times(path)

    monkeypatch.setattr(os, "utime", record_thread)
    follower = ModelFollower(SimpleNamespace())
    follower._paths["hash"] = manifest_path.parent
    follower.locate_model(SimpleNamespace(content_hash="hash"))
    await wait_until(lambda: manifest_path.stat().st_mtime > 0)
    assert threading.current_thread() not in threads
