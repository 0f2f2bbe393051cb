"""The part of `OperatorClient` that concerns N-1."""

from collections.abc import Sequence
from urllib.parse import quote

import msgspec

from gridtwin.client.operator_centres import CentreRouter
from gridtwin.protocol.contingencies import (
    MAX_PAGE_ROW_COUNT,
    ContingencyRequest,
    ContingencyRun,
    ContingencyStatus,
    OutageId,
)

WAIT_S = 2.0


class ContingencyClient(CentreRouter):
    async def get_contingencies(self, *, offset: int = 0, limit: int = 100) -> ContingencyStatus:
        """Return the continuous analysis: its last finished run and the one in progress, the worst rows first."""
        return await self.get_typed("/v1/contingencies", {"offset": offset, "limit": limit}, ContingencyStatus)

    async def submit_contingency_run(
        self, outages: Sequence[OutageId] | None = None, *, version: int | None = None
    ) -> ContingencyRun:
        """Start N-1 of `outages`, by default all, on `version`, by default the latest. Requires the operator role."""
        client, version = await self._resolve_version(version)
        request = ContingencyRequest(version, None if outages is None else list(outages))
        response = await client.request("POST", "/v1/contingency-runs", body=request)
        return msgspec.json.decode(response.body, type=ContingencyRun)

    async def get_contingency_run(
        self, run_id: str, *, offset: int = 0, limit: int = 100, wait_s: float = 0.0
    ) -> ContingencyRun:
        path = f"/v1/contingency-runs/{quote(run_id, safe='')}"
        return await self.get_typed(path, {"offset": offset, "limit": limit, "wait_s": wait_s}, ContingencyRun)

    async def run_contingencies(
        self, outages: Sequence[OutageId] | None = None, *, version: int | None = None
    ) -> ContingencyRun:
        """Submit a run, and return it with all its rows once it is done."""
        client = await self._select_client(version)
        run = await client.submit_contingency_run(outages, version=version)
        run_id, rows = str(run.id), run.contingencies if run.status == "done" else []
        while run.status != "done" or len(rows) < run.finished_count:
            limit, wait_s = MAX_PAGE_ROW_COUNT * (run.status == "done"), min(WAIT_S, self.timeout_s / 4)
            run = await client.get_contingency_run(run_id, offset=len(rows), limit=limit, wait_s=wait_s)
            rows += run.contingencies if run.status == "done" else []
        return msgspec.structs.replace(run, contingencies=rows)
