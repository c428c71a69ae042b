"""Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.

The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its
time, and fires once. Hence an order that may rest is sent only under a key that a confirmed switch covers."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from functools import partial
from uuid import UUID

from ._connection import Connection
from ._fate import Tracker, may_pass
from ._link import Link
from ._time import Backoff, created_ms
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
        self,
        link: Link,
        sender: int,
        timeout_s: float,
        send: Callable[[Action, UUID, Connection | None], Tracker],
    ) -> None:
        self._link, self._clock, self._sender, self._send = link, link.clock, sender, send
        self._covers_ms: float | Problem = 0
        self._changed = asyncio.Event()
        self._in_flight = 0
        self._decided = 0
        """The number of the newest renewal that the venue has confirmed, or refused for good."""
        self._missed = asyncio.Event()
        """Set a little after the last renewal in flight came to nothing, to call the next before its turn."""
        self._backoff = Backoff()
        self.renewer = asyncio.create_task(self._renew(timeout_s))

    def end(self) -> None:
        self.renewer.cancel()
        self._cover(float("inf"))

    async def covered_key(self, given: UUID | None) -> UUID | Problem:
        """That key or a fresh one once the switch covers it, or else a lasting refusal of the switch."""
        while not isinstance(self._covers_ms, Problem):
            if created_ms(key := given or self._clock.fresh_key()) < self._covers_ms:
                return key
            await self._changed.wait()
        return self._covers_ms

    def _cover(self, until_ms: float | Problem) -> None:
        self._covers_ms = until_ms
        self._changed.set()
        self._changed.clear()

    async def _renew(self, timeout_s: float) -> None:
        """Each leaves on time, whatever became of the others: the venue heeds the greatest key."""
        for number in itertools.count(1):
            # Keys may run a little ahead of the venue's clock.
            key = self._clock.fresh_key()
            at_ms = max(created_ms(key), self._clock.now_ms()) + round(timeout_s * 1000)
            for way in self._ways():
                self._in_flight += 1
                fate = self._send(DeadMan(at_ms), key, way).fate
                fate.add_done_callback(partial(self._renewed, number, at_ms))
            self._missed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s / _RENEWALS_PER_TIMEOUT):
                    await self._missed.wait()

    def _ways(self) -> list[Connection | None]:
        """While a renewal is late, the next goes to both gateways: the first may take longer to admit a fault
        than the switch has."""
        current = self._link.current(self._sender)
        other = self._link.seek_other_than(current) if current and self._in_flight else None
        return [current, other] if other and self._sender in other.senders else [current]

    def _renewed(self, number: int, at_ms: int, renewal: asyncio.Future[Outcome | Failure]) -> None:
        self._in_flight -= 1
        if number <= self._decided or self.renewer.cancelling():
            return
        if isinstance(fate := renewal.result(), Outcome) and isinstance(fate.effect, Done):
            self._decided, self._backoff = number, Backoff()
            self._cover(at_ms)
        elif isinstance(fate, Refused) and not may_pass(fate):
            self._decided = number
            self._cover(fate.problem)
        elif not self._in_flight:
            asyncio.get_running_loop().call_later(self._backoff.next_wait_s(), self._missed.set)
