"""What a node derives from each model that it serves."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Collection
from typing import Generic, TypeVar

from gridtwin.model.system import System

SPARE_LIFETIME_S = 30.0
"""A value of an earlier model is released after this long without use."""

Value = TypeVar("Value")


class PerModel(Generic[Value]):
    """Holds a value for the active model, for a model that is being prepared, and for `spare_count` earlier ones.

    Pass it to `ModelFollower.add_consumer`, which keeps it current.
    """

    def __init__(
        self,
        system: System,
        value: Value,
        create: Callable[[System], Awaitable[Value]],
        *,
        spare_count: int = 0,
        on_activation: Callable[[Value], object] = lambda _: None,
        on_release: Callable[[Value], object] = lambda _: None,
    ) -> None:
        self.active = value
        self.values = {system.content_hash: value}
        """By model hash. It is replaced and never mutated, so that another thread may read it."""
        self._create, self._on_activation, self._on_release = create, on_activation, on_release
        self.has_released = False
        """Set when a value is released. The follower clears it, and collects the value's reference cycles."""
        self._active_hash = system.content_hash
        self._spare_count = spare_count
        self._pinned_hashes: Collection[str] = (system.content_hash,)
        self._used_at_s: OrderedDict[str, float] = OrderedDict({system.content_hash: time.monotonic()})
        self._lock = asyncio.Lock()

    async def prepare(self, system: System) -> Value:
        """Return the model's value. Values are created one at a time, which bounds memory."""
        model_hash = system.content_hash
        if model_hash not in self.values:
            async with self._lock:
                if model_hash not in self.values:
                    value = await self._create(system)
                    self.values = {**self.values, model_hash: value}
        self._used_at_s[model_hash] = time.monotonic()
        self._used_at_s.move_to_end(model_hash)
        value = self.values[model_hash]
        self._release_spares()
        return value

    def pin_models(self, active_hash: str, other_hashes: Collection[str]) -> None:
        """Activate the value of `active_hash` if it is prepared, and keep those of `other_hashes`."""
        if active_hash != self._active_hash and active_hash in self.values:
            self._active_hash, self.active = active_hash, self.values[active_hash]
            self._on_activation(self.active)
        self._pinned_hashes = {self._active_hash, active_hash, *other_hashes}
        self._used_at_s[self._active_hash] = time.monotonic()
        self._release_spares()

    def _release_spares(self) -> None:
        spares = [model_hash for model_hash in reversed(self._used_at_s) if model_hash not in self._pinned_hashes]
        for rank, model_hash in enumerate(spares):
            if rank >= self._spare_count or self._used_at_s[model_hash] < time.monotonic() - SPARE_LIFETIME_S:
                del self._used_at_s[model_hash]
                value, self.values = self.values[model_hash], {k: v for k, v in self.values.items() if k != model_hash}
                self.has_released = True
                self._on_release(value)
