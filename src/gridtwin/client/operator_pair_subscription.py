"""A subscription that follows its client from one centre of a pair to the other."""

import asyncio
from collections.abc import Callable, Sequence

from gridtwin.client.operator_centres import CHECK_DELAY_S, CentreRouter
from gridtwin.client.operator_subscription import Subscription
from gridtwin.client.operator_update import Update, read_monotonic_clock_s
from gridtwin.errors import AuthenticationError

WATCH_INTERVAL_S = 0.1


class PairSubscription(Subscription):
    """Versions increase within a centre. The first update from another centre has `is_centre_change`."""

    def __init__(self, router: CentreRouter, areas: Sequence[int] | None) -> None:
        super().__init__(router, areas)
        self._router = router
        self._yielded: Update | None = None

    def _create_main_task(self) -> asyncio.Task[None]:
        return asyncio.create_task(self._follow_areas())

    def _connect_to_new_nodes(self) -> None:
        """The subscription of each centre has the connections."""

    async def __anext__(self) -> Update:
        while True:
            self._require_started()
            self.raise_if_failed()
            update, previous = self.latest, self._yielded
            if update is not None and update is not previous and update.centre == self._router.centre:
                client = self._router.get_centre_client()
                is_change = previous is not None and update.centre != previous.centre
                is_new = previous is None or is_change or update.version > previous.version
                if is_new and update.version >= client.highest_requested_version:
                    self._yielded, update.is_centre_change = update, is_change
                    self._router.highest_version = client.highest_version = max(client.highest_version, update.version)
                    return update
            self._has_news.clear()
            await self._has_news.wait()

    async def _follow_areas(self) -> None:
        if self._areas is not None:
            self._router.followed_areas.append(self._areas)
        try:
            await self._follow_centres()
        finally:
            if self._areas is not None:
                self._router.followed_areas.remove(self._areas)

    async def _follow_centres(self) -> None:
        while True:
            centre = self._router.centre
            subscription = Subscription(self._router.get_centre_client(), self._areas, self._create_listener(centre))
            try:
                async with subscription:
                    await self._watch_centre(centre, subscription)
            except AuthenticationError:
                if await self._router.choose_centre() == centre:
                    raise

    def _create_listener(self, centre: str) -> Callable[[Update], None]:
        def record_update(update: Update) -> None:
            update.centre, self.latest, self._progress_at_s = centre, update, read_monotonic_clock_s()
            self._has_news.set()

        return record_update

    async def _watch_centre(self, centre: str, subscription: Subscription) -> None:
        """Return once the client uses another centre."""
        self._progress_at_s = read_monotonic_clock_s()
        while self._router.centre == centre:
            subscription.raise_if_failed()
            update = subscription.latest
            is_degraded = update is not None and (update.is_stale() or update.is_telemetry_lost())
            if is_degraded or read_monotonic_clock_s() - self._progress_at_s > CHECK_DELAY_S:
                await self._router.choose_centre()
            await asyncio.sleep(WATCH_INTERVAL_S if self._router.centre == centre else 0)
