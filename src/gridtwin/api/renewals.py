"""Renews the crew reports that last until they are withdrawn. Every API node does, with the same result."""

import asyncio

import structlog

from gridtwin.api.services import Services
from gridtwin.errors import GridtwinError

CHECK_INTERVAL_S = 600.0
RETRY_DELAY_S = 20.0

logger = structlog.get_logger()


async def renew_crew_reports(services: Services) -> None:
    delay_s = RETRY_DELAY_S
    while True:
        await asyncio.sleep(delay_s)
        try:
            writer, pairing = (await services.find_model()).overrides, services.pairs.pairing
            await writer.renew_reports()
            await writer.renew_replacements(pairing is not None and not await pairing.overrides.wait_until_copied())
            delay_s = CHECK_INTERVAL_S
        except (GridtwinError, TimeoutError) as error:
            logger.warning("crew_report_renewal_failed", error=str(error))
            delay_s = RETRY_DELAY_S
