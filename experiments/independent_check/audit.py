"""Checks P6 and P7 on plain HTTP answers of each API node, and that versions outlive the faults of a run.

It also reports version gaps, and for P12 the age of versions on receipt, per window.
It shares no check with `gridtwin bench`. Run it beside the participants, on a machine that gets no faults.
Usage: python experiments/independent_check/audit.py VIEWER_PROFILE AREA_COUNT START_S END_S
START_S and END_S are the Unix times between which gateways send readings.
"""

import asyncio
import hashlib
import itertools
import json
import random
import sys
import time

import aiohttp
import numpy as np

from gridtwin.client.operator import OperatorClient
from gridtwin.model.times import parse_time

RETRYABLE_STATUSES = (0, 429, 503)
REREAD_DURATION_S = 30.0
MIN_GAP_S = 0.5
AGE_WINDOW_S = 5


class Audit:
    def __init__(self, client, area_count, start_s, end_s):
        self.client, self.area_count, self.start_s, self.end_s = client, area_count, start_s, end_s
        self.polls, self.updates, self.clock_errors_s, self.violations = [], [], [], []
        self.digests = {}
        self.reread_count = 0

    async def fetch_path(self, url, path):
        """Return the status, or 0 without a response, and the body. There is no retry and no failover."""
        try:
            async with asyncio.timeout(20), self.client.session.get(url + path) as response:
                status, body = response.status, await response.read()
        except (aiohttp.ClientError, OSError):
            return 0, b""
        if status != 200 and status not in RETRYABLE_STATUSES:
            self.violations.append(f"{url}{path} returned {status=}: {body[:200]!r}")
        return status, body

    async def poll_status(self, url):
        while (sent_s := time.time()) < self.end_s:
            status, body = await self.fetch_path(url, "/v1/status")
            if status == 200:
                reply = json.loads(body)
                self.polls.append(
                    (time.time(), reply["version"], sent_s, parse_time(reply["as_of"]) / 1e6, reply["stale"])
                )
            await asyncio.sleep(0.1)

    async def compare_version(self, url, version):
        status, body = await self.fetch_path(url, f"/v1/state?version={version}&areas={version % self.area_count}")
        digest = hashlib.sha256(body).digest()
        if status == 200 and self.digests.setdefault(version, digest) != digest:
            self.violations.append(f"P6: {url} returned another content for {version=}")
        return status == 200

    async def sample_versions(self, url):
        while time.time() < self.end_s:
            await asyncio.sleep(0.7)
            if self.updates:
                await self.compare_version(url, self.updates[-1][1])
            if self.digests and random.random() < 0.5:
                await self.compare_version(url, random.choice(list(self.digests)))
            sent_s = time.time()
            status, body = await self.fetch_path(url, "/v1/time")
            if status == 200:
                cluster_time_s = parse_time(json.loads(body)["time"]) / 1e6
                self.clock_errors_s.append(max(cluster_time_s - time.time(), sent_s - cluster_time_s))

    async def record_updates(self):
        async with self.client.subscribe() as subscription:
            async for update in subscription:
                self.updates.append((time.time(), update.version, update.as_of_us / 1e6))

    async def reread_versions(self, url, versions):
        for version in versions:
            for _ in range(3):
                if await self.compare_version(url, version):
                    self.reread_count += 1
                    break
                await asyncio.sleep(0.3)
            else:
                self.violations.append(f"P6: {url} did not return {version=} after the run")
            if time.time() > self.end_s + REREAD_DURATION_S:
                return
            await asyncio.sleep(0.03)

    def check_polls(self):
        polls = np.array(self.polls, float)
        _, version, sent_s, as_of_s, is_stale = polls.T
        received = np.concatenate([np.array(self.updates)[:, :2], polls[:, :2]])
        received = received[received[:, 0].argsort()]
        highest = np.append(0, np.maximum.accumulate(received[:, 1]))
        for index in np.flatnonzero(version < highest[np.searchsorted(received[:, 0], sent_s)]):
            self.violations.append(f"P6: lower version={version[index]:.0f} at time_s={sent_s[index]:.2f}")
        for index in np.flatnonzero((sent_s > self.start_s) & (sent_s - as_of_s > 5.05) & (is_stale == 0)):
            self.violations.append(f"P7: stale version={version[index]:.0f} shown as current")

    def compute_version_ages(self):
        received_s, _, as_of_s = np.array(self.updates).T
        window_s = (received_s - self.start_s) // AGE_WINDOW_S * AGE_WINDOW_S
        age_ms = (received_s - as_of_s) * 1000
        return {
            int(start_s): np.percentile(age_ms[window_s == start_s], [50, 100]).round().tolist()
            for start_s in np.unique(window_s)
        }

    async def run(self):
        urls = self.client.urls
        subscriber = asyncio.create_task(self.record_updates())
        await asyncio.gather(*map(self.poll_status, urls), *map(self.sample_versions, urls))
        subscriber.cancel()
        # The last version before each gap is the most likely to have been lost.
        gaps = [(first, second[0] - first[0]) for first, second in itertools.pairwise(self.updates)]
        gaps = [(update, gap_s) for update, gap_s in gaps if gap_s > MIN_GAP_S]
        versions = [update[1] for update, _ in gaps]
        versions += random.sample(list(self.digests), len(self.digests))
        await asyncio.gather(*(self.reread_versions(url, versions) for url in urls))
        self.check_polls()
        return {
            "poll_count": len(self.polls),
            "sampled_version_count": len(self.digests),
            "reread_count": self.reread_count,
            "max_clock_error_s": max(self.clock_errors_s),
            "gaps_ms": {f"{update[0] - self.start_s:.1f}": round(gap_s * 1000) for update, gap_s in gaps},
            "version_age_p50_and_max_ms": self.compute_version_ages(),
            "violations": self.violations,
        }


async def main():
    async with OperatorClient(sys.argv[1]) as client:
        report = await Audit(client, int(sys.argv[2]), float(sys.argv[3]), float(sys.argv[4])).run()
    print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
