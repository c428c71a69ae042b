"""Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.

The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its
time, and fires once. Hence an order that may rest is sent only under a key that a confirmed switch covers."""

import asyncio
from collections.abc import Awaitable, Callable
from uuid import UUID

from ._fate import may_pass
from ._time import Clock, created_ms
from .actions import Action, Amend, DeadMan, Place, Replace, traffic_class
from .errors import Failure, Refused
from .outcomes import Done, Outcome, Problem

_RENEWALS_PER_TIMEOUT = 4
_NEVER_RESTS = ("immediate_or_cancel", "ioc", "fill_or_kill", "fok", "market")


def may_rest(action: Action) -> bool:
    """Whether it may leave something that a switch removes."""
    if not isinstance(action, Place | Replace | Amend):
        return traffic_class(action) == "make"
    if action.order.trigger:
        return not action.order.reduce_only
    return action.order.time_in_force.lower().replace("-", "_") not in _NEVER_RESTS


class Switch:
    def __init__(
        self, clock: Clock, timeout_s: float, send: Callable[[Action], Awaitable[Outcome | Failure]]
    ) -> None:
        self._clock = clock
        self._covers_ms: float | Problem = 0
        self._changed = asyncio.Event()
        self.renewer = asyncio.create_task(self._renew(timeout_s, send))

    def end(self) -> None:
        self.renewer.cancel()
        self._cover(float("inf"))

    async def covered_key(self) -> UUID | Problem:
        """A fresh key once the switch covers one, or else a refusal of the switch that no retry cures."""
        while not isinstance(self._covers_ms, Problem):
            if created_ms(key := self._clock.fresh_key()) < self._covers_ms:
                return key
            await self._changed.wait()
        return self._covers_ms

    def _cover(self, until_ms: float | Problem) -> None:
        self._covers_ms = until_ms
        self._changed.set()
        self._changed.clear()

    async def _renew(self, timeout_s: float, send: Callable[[Action], Awaitable[Outcome | Failure]]) -> None:
        loop = asyncio.get_running_loop()
        while True:
            next_s = loop.time() + timeout_s / _RENEWALS_PER_TIMEOUT
            # Keys may run a little ahead of the venue's clock.
            at_ms = max(created_ms(self._clock.fresh_key()), self._clock.now_ms()) + round(timeout_s * 1000)
            fate = await send(DeadMan(at_ms))
            if isinstance(fate, Outcome) and isinstance(fate.effect, Done):
                self._cover(at_ms)
            elif isinstance(fate, Refused) and not may_pass(fate):
                self._cover(fate.problem)
            await asyncio.sleep(next_s - loop.time())
