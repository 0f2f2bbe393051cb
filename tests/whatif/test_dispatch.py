"""An API node's dispatcher, against workers that give scripted replies."""

import asyncio
import contextlib
import inspect
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from gridtwin.api.routes.what_if import JobParameters, cancel_what_if, submit_what_if
from gridtwin.api.routing import Call
from gridtwin.errors import UnavailableError
from gridtwin.protocol.what_if import Action, WhatIfRequest
from gridtwin.whatif.dispatch import WhatIfDispatcher
from gridtwin.whatif.messages import GetWhatIfProgress, SubmitWhatIf, WaitForWhatIf, WhatIfProgress
from gridtwin.whatif.node import WhatIfWorker
from tests.whatif.cases import load_unlimited_system

REQUEST = WhatIfRequest([Action("lose_branch", 1)], 1)


def create_worker(*replies):
    return SimpleNamespace(call=AsyncMock(side_effect=replies))


def create_answers():
    keys = set()
    return AsyncMock(
        put_answer=AsyncMock(side_effect=lambda key, _: keys.add(key)),
        list_chunks=AsyncMock(side_effect=lambda key: [None] * (key in keys)),
    )


def create_dispatcher(*workers, answers=None):
    context = MagicMock()
    context.config.get_nodes.return_value = [SimpleNamespace(rpc_address=worker) for worker in workers]
    context.peers.get = lambda worker: worker
    return WhatIfDispatcher(context, answers or create_answers())


def list_message_types(worker):
    return [type(call.args[0]) for call in worker.call.call_args_list]


async def test_job_is_not_queued_behind_a_long_one():
    slow = create_worker(WhatIfProgress(None, 1, blocking_time_s=5))
    fast = create_worker(WhatIfProgress(None, 2, blocking_time_s=0.1), WhatIfProgress("queued", 3))
    await create_dispatcher(slow, fast).submit_job(REQUEST, "operator")
    assert list_message_types(fast) == [GetWhatIfProgress, SubmitWhatIf]


async def test_waiting_involves_only_the_worker_that_has_the_job():
    other = create_worker(WhatIfProgress(None, 0))
    worker = create_worker(*(WhatIfProgress(status, 1) for status in ("queued", "running", "done")))
    assert (await create_dispatcher(other, worker).wait_for_job(REQUEST, "operator", 300)).status == "done"
    assert list_message_types(worker) == [GetWhatIfProgress, WaitForWhatIf, WaitForWhatIf]
    assert list_message_types(other) == [GetWhatIfProgress]


async def test_job_moves_when_its_worker_fails_during_the_wait():
    failing = create_worker(WhatIfProgress("running", 1), UnavailableError("closed"), UnavailableError("closed"))
    other = create_worker(*(WhatIfProgress(status, 0) for status in (None, None, "queued", "done")))
    assert (await create_dispatcher(failing, other).wait_for_job(REQUEST, "operator", 300)).status == "done"
    assert list_message_types(other)[-2:] == [SubmitWhatIf, WaitForWhatIf]


def start_idle_worker(system):
    """Return a client of a real worker that queues jobs and never runs them."""
    context, handlers = MagicMock(system=system), {}
    context.server.register = handlers.__setitem__
    WhatIfWorker(context, AsyncMock(load_model=AsyncMock(return_value=system)), AsyncMock())

    async def call_handler(message, *_):
        response = handlers[type(message)](message)
        return await response if inspect.isawaitable(response) else response

    return SimpleNamespace(call=AsyncMock(side_effect=call_handler))


async def test_resubmitted_job_is_not_cancelled_by_the_death_of_its_worker():
    system = load_unlimited_system("case14")
    first, second = start_idle_worker(system), start_idle_worker(system)
    dispatcher = create_dispatcher(first, second)
    await dispatcher.submit_job(REQUEST, "operator")
    await dispatcher.cancel_job(REQUEST.compute_id())
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "cancelled"
    assert (await dispatcher.submit_job(REQUEST, "operator")).status == "queued"
    assert SubmitWhatIf not in list_message_types(second)
    first.call.side_effect = UnavailableError("closed")
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "queued"


async def test_job_stays_cancelled_after_its_worker_restarts():
    system, answers = load_unlimited_system("case14"), create_answers()
    for _ in range(2):
        dispatcher = create_dispatcher(start_idle_worker(system), answers=answers)
        assert (await dispatcher.submit_job(REQUEST, "operator")).status == "queued"
        await dispatcher.cancel_job(REQUEST.compute_id())
        restarted = start_idle_worker(system)
        progress = await create_dispatcher(restarted, answers=answers).wait_for_job(REQUEST, "viewer", 0)
        assert progress.status == "cancelled"
        assert SubmitWhatIf not in list_message_types(restarted)


async def test_cancellation_holds_when_the_worker_of_the_job_is_reachable_again():
    system = load_unlimited_system("case14")
    owner, other = start_idle_worker(system), start_idle_worker(system)
    dispatcher = create_dispatcher(owner, other)
    await dispatcher.submit_job(REQUEST, "operator")
    call_handler, owner.call.side_effect = owner.call.side_effect, UnavailableError("the worker is unreachable")
    await dispatcher.cancel_job(REQUEST.compute_id())
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "cancelled"
    owner.call.side_effect = call_handler
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "cancelled"


async def test_an_abandoned_request_does_not_undo_a_later_one():
    answers = create_answers()
    answers.get_answer.return_value = None
    dispatcher = create_dispatcher(start_idle_worker(load_unlimited_system("case14")), answers=answers)
    get_manifest = AsyncMock(return_value=SimpleNamespace(version=1, as_of_us=0))
    services = MagicMock(what_ifs=dispatcher, find_manifest=get_manifest, reader=MagicMock(get_manifest=get_manifest))
    connected, abandoned = (
        Call(SimpleNamespace(transport=transport), services, SimpleNamespace(name="operator"))
        for transport in (SimpleNamespace(is_closing=lambda: False), None)
    )
    parameters = JobParameters(id=REQUEST.compute_id())
    await submit_what_if(connected, REQUEST)
    await cancel_what_if(connected, parameters)
    with contextlib.suppress(UnavailableError):
        await submit_what_if(abandoned, REQUEST)
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "cancelled"
    await submit_what_if(connected, REQUEST)
    with contextlib.suppress(UnavailableError):
        await cancel_what_if(abandoned, parameters)
    assert (await dispatcher.wait_for_job(REQUEST, "operator", 0)).status == "queued"


async def test_burst_delays_the_admission_of_another_owner_by_one_job():
    dispatcher, admitted = create_dispatcher(), []

    async def submit(owner):
        await dispatcher.wait_for_admission(owner)
        admitted.append(owner)

    await asyncio.gather(*(submit(owner) for owner in ["first"] * 5 + ["second"]))
    assert "second" in admitted[:3]


async def test_stored_request_is_not_read_back():
    answers = AsyncMock()
    dispatcher = create_dispatcher(answers=answers)
    await dispatcher.store_request(REQUEST)
    assert await dispatcher.read_request(REQUEST.compute_id(), WhatIfRequest) == REQUEST
    answers.get_answer.assert_not_called()


async def test_a_finished_job_whose_result_is_lost_is_forgotten_instead_of_staying_done():
    worker = create_worker(WhatIfProgress(None, 0))
    dispatcher = create_dispatcher(worker, answers=AsyncMock(get_answer=AsyncMock(return_value=None)))
    with pytest.raises(UnavailableError, match="was lost"):
        await dispatcher.read_finished_result("id")
    assert worker.call.call_args.args[0].is_result_lost
