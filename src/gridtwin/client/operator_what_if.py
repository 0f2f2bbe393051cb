"""The part of `OperatorClient` that concerns what-if jobs."""

from collections.abc import Callable, Sequence
from urllib.parse import quote

import msgspec

from gridtwin.client.operator_centres import CentreRouter
from gridtwin.protocol.what_if import Action, Mode, WhatIfJob, WhatIfRequest

RUNNING_WAIT_S = 1.0
QUEUED_WAIT_S = 5.0
"""A queued job has no progress to report, and each request costs the cluster two linearizable reads."""


class WhatIfClient(CentreRouter):
    async def submit_what_if(
        self, actions: Sequence[Action], *, version: int | None = None, mode: Mode = "ac", all_variants: bool = False
    ) -> WhatIfJob:
        """Start a job on `version`, by default the latest. Requires the operator role."""
        client, version = await self._resolve_version(version)
        request = WhatIfRequest(list(actions), version, mode, all_variants or msgspec.UNSET)
        response = await client.request("POST", "/v1/what-ifs", body=request)
        return msgspec.json.decode(response.body, type=WhatIfJob)

    async def get_what_if(self, job_id: str, *, wait_s: float = 0.0) -> WhatIfJob:
        return await self.get_typed(_get_path(job_id), {"wait_s": wait_s}, WhatIfJob)

    async def cancel_what_if(self, job_id: str) -> WhatIfJob:
        return msgspec.json.decode((await self.request("DELETE", _get_path(job_id))).body, type=WhatIfJob)

    async def wait_for_what_if(
        self, job: WhatIfJob, report_progress: Callable[[WhatIfJob], None] = lambda job: None
    ) -> WhatIfJob:
        wait_s = RUNNING_WAIT_S
        while job.status in ("queued", "running"):
            report_progress(job)
            job = await self.get_what_if(job.id, wait_s=min(wait_s, self.timeout_s / 2))
            wait_s = RUNNING_WAIT_S if job.status == "running" else QUEUED_WAIT_S
        return job

    async def run_what_if(
        self, actions: Sequence[Action], *, version: int | None = None, mode: Mode = "ac", all_variants: bool = False
    ) -> WhatIfJob:
        """Submit a job and return it once it is done, failed or cancelled."""
        client = await self._select_client(version)
        job = await client.submit_what_if(actions, version=version, mode=mode, all_variants=all_variants)
        return await client.wait_for_what_if(job)


def _get_path(job_id: str) -> str:
    return f"/v1/what-ifs/{quote(job_id, safe='')}"
