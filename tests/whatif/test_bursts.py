"""A burst of jobs must not multiply itself, or the requests that follow its progress."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from gridtwin.api.routes.what_if import WaitParameters, get_what_if, submit_what_if
from gridtwin.api.routing import Call
from gridtwin.client.operator import OperatorClient
from gridtwin.errors import NotFoundError, UnavailableError
from gridtwin.log.head.checked_store import CheckedStore
from gridtwin.log.head.manifest import HEAD_KEY, Head, Manifest, encode_record
from gridtwin.log.head.witness import VersionWitness
from gridtwin.protocol.switching import SwitchingOrder
from gridtwin.runtime.config import Address
from gridtwin.runtime.metadata_store import Versioned
from gridtwin.runtime.profile import ConnectionProfile
from gridtwin.runtime.rate_limits import RateLimit
from gridtwin.versions.answers import AnswerStore
from gridtwin.whatif import pacing
from gridtwin.whatif.batched_reads import create_batching_store
from gridtwin.whatif.dispatch import POLL_BATCH_SIZE
from gridtwin.whatif.messages import SubmitWhatIf
from tests.whatif.cases import load_unlimited_system
from tests.whatif.test_dispatch import REQUEST, create_answers, create_dispatcher, list_message_types, start_idle_worker

TIMEOUT_S = 300
SUBMISSIONS = {
    "what_if": lambda client: client.submit_what_if(REQUEST.actions),
    "switching_order": lambda client: client.submit_switching_order(SwitchingOrder([])),
    "contingency_run": lambda client: client.submit_contingency_run(),
}


@contextlib.asynccontextmanager
async def connect_client(handle_request):
    async with RawTestServer(handle_request) as server:
        profile = ConnectionProfile((Address(server.host, server.port),), "credential", "", "off_loopback")
        async with OperatorClient(profile, timeout_s=TIMEOUT_S) as client:
            yield client


@pytest.mark.parametrize("kind", SUBMISSIONS)
async def test_every_copy_of_a_submission_names_the_same_version(kind):
    versions, latest = [], SimpleNamespace(version=0)

    async def handle_request(request):
        latest.version += 1
        if request.method == "GET":
            status = {"version": latest.version, "as_of": "", "stale": False, "stale_areas": [], "age_s": 0}
            return web.json_response(status)
        versions.append((await request.json()).get("version") or latest.version)
        code, status = ("unavailable", 503) if len(versions) < 3 else ("not_found", 404)
        return web.json_response({"error": {"code": code, "message": ""}}, status=status)

    async with connect_client(handle_request) as client:
        with pytest.raises(NotFoundError):
            await SUBMISSIONS[kind](client)
    assert versions == [versions[0]] * 3


async def test_concurrent_requests_share_their_readiness_probes(monkeypatch):
    monkeypatch.setattr("gridtwin.client.operator_transport.PROBE_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr("gridtwin.client.operator_transport.PROBE_INTERVAL_S", 0)
    monkeypatch.setattr("gridtwin.client.operator_transport.BALANCED_RESEND_DELAY_S", TIMEOUT_S)
    paths, is_released = [], asyncio.Event()

    async def handle_request(request):
        paths.append(request.path)
        await is_released.wait()
        return web.json_response({})

    async with connect_client(handle_request) as client, asyncio.timeout(TIMEOUT_S):
        requests = asyncio.gather(*(client.request("GET", "/slow") for _ in range(20)))
        while paths.count("/slow") < 20 or "/readyz" not in paths:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        probe_count = paths.count("/readyz")
        is_released.set()
        await requests
    assert probe_count == 1


def create_call(dispatcher, name, transport=SimpleNamespace(is_closing=lambda: False)):  # noqa: B008
    get_manifest = AsyncMock(return_value=SimpleNamespace(version=1, as_of_us=0))
    services = MagicMock(what_ifs=dispatcher, find_manifest=get_manifest, reader=MagicMock(get_manifest=get_manifest))
    return Call(SimpleNamespace(transport=transport), services, SimpleNamespace(name=name))


@pytest.fixture
def api():
    answers, worker = create_answers(), start_idle_worker(load_unlimited_system("case14"))
    answers.get_answer.return_value = None
    return SimpleNamespace(answers=answers, worker=worker, dispatcher=create_dispatcher(worker, answers=answers))


async def test_an_abandoned_submission_starts_no_job(api):
    with pytest.raises(UnavailableError, match="closed the connection"):
        await submit_what_if(create_call(api.dispatcher, "operator", None), REQUEST)
    assert SubmitWhatIf not in list_message_types(api.worker)


class CountingStore:
    """Has a head, and no other key."""

    def __init__(self):
        self.requests, self.head = [], Versioned(encode_record(Head(1, Manifest(1, 0, 0, "", (), ()))), 1)

    async def get(self, key):
        return (await self.get_many([key]))[0]

    async def get_many(self, keys):
        self.requests.append(list(keys))
        await asyncio.sleep(0)
        return [self.head if key == HEAD_KEY else None for key in keys]


async def test_concurrent_checked_reads_share_a_request_that_ends_with_the_head():
    store = create_batching_store(CheckedStore(counting := CountingStore(), VersionWitness()))
    assert await asyncio.gather(*(store.get(key) for key in "abca")) == [None] * 4
    assert counting.requests == [["b", "c", "a", HEAD_KEY]]


async def test_a_checked_read_shares_no_request_that_was_issued_before_it():
    store = create_batching_store(CheckedStore(counting := CountingStore(), VersionWitness()))
    first = asyncio.create_task(store.get("a"))
    while not counting.requests:
        await asyncio.sleep(0)
    await asyncio.gather(first, store.get("a"))
    assert len(counting.requests) == 2


async def test_an_absent_answer_takes_one_read_which_fails_on_a_store_without_a_head():
    answers = AnswerStore(CheckedStore(counting := CountingStore(), VersionWitness()), AsyncMock())
    assert await answers.get_answer("key") is None
    counting.requests.clear()
    assert (await answers.get_answer("key"), len(counting.requests)) == (None, 1)
    counting.head = None
    with pytest.raises(UnavailableError, match="empty"):
        await answers.get_answer("key")


async def test_polls_of_many_people_are_admitted_together(api, monkeypatch):
    monkeypatch.setattr(pacing, "PROMPT_REQUESTS", RateLimit("none", 1e-9, 0))
    dispatcher, iteration_counts, loop_state = create_dispatcher(api.worker, answers=api.answers), [], [0]
    job = await submit_what_if(create_call(dispatcher, "operator"), REQUEST)
    api.answers.get_answer.side_effect = lambda _: iteration_counts.append(loop_state[0])

    async def poll_job(index):
        for _ in range(index):
            await asyncio.sleep(0)
        return await get_what_if(create_call(dispatcher, f"viewer-{index}"), WaitParameters(id=job.id))

    monkeypatch.setattr(pacing, "BATCH_INTERVAL_S", TIMEOUT_S)
    polls = asyncio.gather(*map(poll_job, range(POLL_BATCH_SIZE + 1)))
    for batch_count in (POLL_BATCH_SIZE, 1):
        for _ in range(100):
            await asyncio.sleep(0)
        dispatcher._polls._admit_batch()
        for _ in range(100):
            loop_state[0] += 1
            await asyncio.sleep(0)
        assert iteration_counts == [iteration_counts[0]] * batch_count
        iteration_counts.clear()
    assert {item.status for item in await polls} == {"queued"}
