"""An API node's dispatcher, against workers that give scripted replies."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from gridtwin.errors import UnavailableError
from gridtwin.protocol.what_if import Action, WhatIfRequest
from gridtwin.whatif.dispatch import WhatIfDispatcher
from gridtwin.whatif.messages import GetWhatIfProgress, SubmitWhatIf, WaitForWhatIf, WhatIfProgress

REQUEST = WhatIfRequest([Action("lose_branch", 1)], 1)


def create_worker(*replies):
    return SimpleNamespace(call=AsyncMock(side_effect=replies))


def create_dispatcher(*workers, answers=None):
    context = MagicMock()
    context.config.get_nodes.return_value = [SimpleNamespace(rpc_address=worker) for worker in workers]
    context.peers.get = lambda worker: worker
    return WhatIfDispatcher(context, answers or AsyncMock())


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
    assert await dispatcher.read_request(REQUEST.compute_id()) == REQUEST
    answers.get_answer.assert_not_called()
