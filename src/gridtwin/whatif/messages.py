"""RPC messages between API nodes and what-if workers, and the keys of stored jobs."""

import msgspec

from gridtwin.protocol.switching import SwitchingOrder
from gridtwin.protocol.what_if import JobStatus, WhatIfRequest

JobRequest = WhatIfRequest | SwitchingOrder


class SubmitWhatIf(msgspec.Struct):
    """Idempotent. `request.version` is set."""

    request: WhatIfRequest
    owner: str


class SubmitSwitchingOrder(msgspec.Struct):
    """Its job is then like a what-if's."""

    request: SwitchingOrder
    owner: str


def create_submission(request: JobRequest, owner: str) -> SubmitWhatIf | SubmitSwitchingOrder:
    return SubmitWhatIf(request, owner) if isinstance(request, WhatIfRequest) else SubmitSwitchingOrder(request, owner)


class GetWhatIfProgress(msgspec.Struct):
    job_id: str


class WaitForWhatIf(msgspec.Struct):
    """Answered with the job's progress once it has ended, or after `wait_s`."""

    job_id: str
    wait_s: float


class CancelWhatIf(msgspec.Struct):
    job_id: str


class ForgetWhatIf(msgspec.Struct):
    """Removes the record of a cancelled or failed job, because another worker runs it again."""

    job_id: str
    is_result_lost: bool = False
    """Also forget the job if it is done."""


class WhatIfProgress(msgspec.Struct):
    status: JobStatus | None
    """None if this worker does not know the job."""
    open_job_count: int
    step_count: int = 0
    error: str | None = None
    blocking_time_s: float = 0.0
    """How long the running jobs have kept this worker from starting another."""

    @property
    def is_open(self) -> bool:
        return self.status in ("queued", "running")

    @property
    def is_aborted(self) -> bool:
        return self.status in ("cancelled", "failed")


class ListSwitchedBreakers(msgspec.Struct):
    """Answered with the names of the breakers and other devices that differ between `version` and the latest."""

    version: int


def get_request_key(job_id: str) -> str:
    return f"what-if/request/{job_id}"


def get_result_key(job_id: str) -> str:
    return f"what-if/result/{job_id}"
