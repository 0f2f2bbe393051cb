import sys
import threading

import psutil
import pytest

from gridtwin.cluster.processes import MAX_LOG_FILE_BYTES, ProcessSet
from gridtwin.errors import UnavailableError
from tests.polling import has_exited, wait_until


@pytest.fixture
def processes():
    processes = ProcessSet(lambda name, exit_status: None)
    yield processes
    processes.close()


def test_crashed_process_is_restarted(processes, tmp_path):
    processes.add("failing", [sys.executable, "-c", "print('started'); raise SystemExit(3)"], tmp_path / "log")
    processes.start(["failing"])
    wait_until(lambda: processes.get_crash_counts()["failing"] >= 3)
    assert (tmp_path / "log").read_text().count("started") >= 3


def test_process_outlives_the_calling_thread_but_not_the_set(processes, tmp_path):
    processes.add("idle", ["sh", "-c", "sleep 600 & echo $!; wait"], tmp_path / "log")
    thread = threading.Thread(target=processes.start, args=(["idle"],))
    thread.start()
    thread.join()
    grandchild = psutil.Process(int(wait_until((tmp_path / "log").read_text)))
    assert processes.get_crash_counts() == {"idle": 0}
    processes.close()
    assert processes.get_pids() == {}
    wait_until(lambda: has_exited(grandchild))


def test_log_file_is_bounded(processes, tmp_path):
    script = f"import time; print('x' * {5 * MAX_LOG_FILE_BYTES}, flush=True); open({str(tmp_path / 'done')!r}, 'w')"
    processes.add("verbose", [sys.executable, "-c", f"{script}; time.sleep(600)"], tmp_path / "log")
    processes.start(["verbose"])
    wait_until((tmp_path / "done").exists)
    wait_until(lambda: (tmp_path / "log").stat().st_size <= MAX_LOG_FILE_BYTES)
    processes.close()
    assert 0 < (tmp_path / "log.1").stat().st_size <= 2 * MAX_LOG_FILE_BYTES


def test_failure_to_start_names_its_cause_and_is_retried(processes, tmp_path):
    processes.add("idle", ["sleep", "600"], tmp_path / "absent" / "log")
    with pytest.raises(UnavailableError, match=r"process idle cannot be started: .*absent/log"):
        processes.start(["idle"])
    (tmp_path / "absent").mkdir()
    wait_until(processes.get_pids)
