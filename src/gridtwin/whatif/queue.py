"""A bounded queue that serves owners in turn, so that one person's burst delays another's job by one job."""

from collections import deque
from typing import Generic, TypeVar

from gridtwin.errors import UnavailableError

MAX_JOB_COUNT = 256
MAX_JOBS_PER_OWNER = 100

Job = TypeVar("Job")


class FairQueue(Generic[Job]):
    def __init__(self) -> None:
        self._jobs: dict[str, deque[Job]] = {}

    def __len__(self) -> int:
        return sum(map(len, self._jobs.values()))

    def add_job(self, owner: str, job: Job) -> None:
        if len(self) >= MAX_JOB_COUNT or len(self._jobs.get(owner, ())) >= MAX_JOBS_PER_OWNER:
            raise UnavailableError(
                f"the what-if queue is full; it holds {MAX_JOB_COUNT} jobs, {MAX_JOBS_PER_OWNER} for each person", 2.0
            )
        self._jobs.setdefault(owner, deque()).append(job)

    def remove_job(self, job: Job) -> None:
        for owner, jobs in list(self._jobs.items()):
            if job in jobs:
                jobs.remove(job)
            if not jobs:
                del self._jobs[owner]

    def take_job(self) -> Job:
        owner = next(iter(self._jobs))
        jobs = self._jobs.pop(owner)
        job = jobs.popleft()
        if jobs:
            self._jobs[owner] = jobs
        return job
