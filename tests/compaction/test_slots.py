import asyncio

import pytest

from gridtwin.compaction.slots import POLL_INTERVAL_S, SLOT_COUNT, acquire_slot


async def test_a_further_compactor_waits_until_a_slot_is_released(tmp_path):
    slots = [await acquire_slot(tmp_path) for _ in range(SLOT_COUNT)]
    waiter = asyncio.create_task(acquire_slot(tmp_path))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.shield(waiter), 3 * POLL_INTERVAL_S)
    slots.pop().close()
    for slot in (*slots, await asyncio.wait_for(waiter, 60)):
        slot.close()
