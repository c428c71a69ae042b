"""Keeps a first gateway connected, and a second while the client trades, its orders rest or the first is
in doubt. `Pair` decides when to ping them and when to leave one."""

import asyncio
import contextlib
import logging
import math
import random
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

from . import _session as session
from . import _wire as wire
from ._connection import Connection
from ._link import Link
from ._pair import Step
from ._time import Backoff

_log = logging.getLogger("tidewater")
# A second gateway is kept for this long after it was last wanted: a maker's orders come and go.
_LINGER_S = 60
# For this long after it failed, a gateway is tried only after all others.
_SHUNNED_S = 30
# For this long after the first gateway gave cause for doubt, a second in its own region is better than none.
_TROUBLED_S = 2
# A timer that fires this late shows that the event loop was blocked.
_PAUSED_S = 0.005
# A gateway that is in the middle of a long reply gets this much longer at a time.
_DELIVERY_S = 0.1


@dataclass(eq=False)
class _Slot:
    gateway: str
    began_s: float
    task: asyncio.Task[None] | None = None
    connection: Connection | None = None
    """Set once it has taken the first logins."""
    height: int = 0
    stuck_since_s: float = math.inf
    """When it was first asked for a block that it has yet to show."""


class Keeper:
    def __init__(self, link: Link) -> None:
        self._link, self._pair, self._options = link, link.pair, link.options
        self._loop = asyncio.get_running_loop()
        first = self._options.gateways[: self._options.preferred]
        others = self._options.gateways[self._options.preferred :]
        # Not the shared generator, which programs seed, and which forked processes may have in common.
        self._gateways = [*first, *random.SystemRandom().sample(others, len(others))]
        self._failed_s: dict[str, float] = {}
        self._slots: list[_Slot] = []
        """The first, and then the second."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._backoff, self._failures, self._dial_at_s = Backoff(), 0, 0.0
        self._second_until_s = self._troubled_until_s = -math.inf
        self._due_s = math.inf

    async def run(self) -> NoReturn:
        try:
            while True:
                self._link.review.clear()
                self._due_s = max(self._review(), self._loop.time())
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout_at(self._due_s):
                        await self._link.review.wait()
                self._excuse_a_pause()
        finally:
            while self._slots:
                self._close(self._slots[-1])
            await asyncio.gather(*self._tasks, return_exceptions=True)

    def _excuse_a_pause(self) -> None:
        if (now_s := self._loop.time()) > self._due_s + _PAUSED_S:
            self._pair.excuse(now_s, now_s - self._due_s)
            self._due_s = now_s

    def _review(self) -> float:
        """Does what is due, and returns when more may be."""
        now_s = self._loop.time()
        due_s = now_s + self._options.silence_s / 8
        while first := self._link.first:
            self._pair.heard(first.heard_s)
            # One address often leads to one gateway, so a second is sought there only in trouble.
            wants_spare = (self._link.has_traded or self._link.resting) and not self._link.has_one_address
            if is_troubled := self._link.has_doubted or self._pair.wants_second(now_s):
                self._troubled_until_s = now_s + _TROUBLED_S
            if is_troubled or wants_spare:
                self._second_until_s = now_s + _LINGER_S
            self._link.has_doubted = self._link.has_traded = False
            step_s, step = self._pair.next()
            if step_s > now_s:
                due_s = min(due_s, step_s)
                break
            self._take(now_s, step)
        wanted = 2 if now_s < self._second_until_s else 1
        if len(self._slots) > wanted or (now_s >= self._troubled_until_s and self._is_crowded()):
            self._close(self._slots[-1])
        while len(self._slots) < wanted and now_s >= self._dial_at_s:
            self._dial(now_s)
        return min(due_s, self._dial_at_s) if len(self._slots) < wanted else due_s

    def _take(self, now_s: float, step: Step) -> None:
        self._pair.take(now_s, step)
        slot = self._slots["second" in step]
        if step == "swap":
            self._slots.reverse()
            self._publish()
        elif step.startswith("ping") and slot.connection:
            slot.connection.call({"type": "ping"}).add_done_callback(partial(self._pong, slot, now_s))
        elif slot.connection and self._is_delivering(slot.connection):
            self._pair.excuse(now_s, _DELIVERY_S)
        else:
            self._leave(slot, "it has not got well" if "unwell" in step else "it went silent")

    def _is_delivering(self, connection: Connection) -> bool:
        """Pongs wait behind a long reply, and the next gateway would have to send it again from its start."""
        return self._loop.time() < connection.arriving_s() + self._options.silence_s / 2

    def _pong(self, slot: _Slot, asked_s: float, ping: asyncio.Future[wire.Reply | None]) -> None:
        pong, now_s = ping.result(), self._loop.time()
        if not isinstance(pong, wire.Pong) or slot not in self._slots:
            return
        self._excuse_a_pause()
        self._link.clock.observe(pong.height, pong.time_ms, now_s - asked_s)
        answered = self._pair.first_answered if slot is self._slots[0] else self._pair.second_answered
        answered(now_s, pong.height, pong.ailing)
        if pong.height > slot.height:
            slot.height, slot.stuck_since_s = pong.height, now_s
        is_stuck = asked_s > slot.stuck_since_s + self._options.silence_s
        if is_stuck and slot.connection and self._link.may_leave(slot.connection):
            self._leave(slot, "it shows no new blocks")
        self._publish()

    def _share_a_region(self, one: str, other: str) -> bool:
        regions = self._options.regions
        return one in regions and regions[one] == regions.get(other)

    def _is_crowded(self) -> bool:
        """Whether the loss of one region would take both gateways, and need not."""
        if len(self._slots) < 2:
            return False
        is_beside = partial(self._share_a_region, self._slots[0].gateway)
        return is_beside(self._slots[1].gateway) and not all(map(is_beside, self._gateways))

    def _dial(self, now_s: float) -> None:
        """Takes the gateway that comes first among those that have not failed lately. A second is sought in
        another region, unless the first is in trouble and any will do."""
        first = self._slots[0].gateway if self._slots else None
        shunned = [it for it, failed_s in self._failed_s.items() if now_s < failed_s + _SHUNNED_S]
        preferred = self._gateways[: self._options.preferred]

        def rank(gateway: str) -> tuple[bool, bool, float, bool]:
            failed_s = self._failed_s.get(gateway, -math.inf)
            is_shunned = gateway in shunned
            is_beside = first is not None and self._share_a_region(first, gateway)
            any_will_do = now_s < self._troubled_until_s
            # A silent region would otherwise cost a timeout for each of its gateways.
            is_suspect = gateway not in preferred and any(self._share_a_region(it, gateway) for it in shunned)
            return any_will_do and is_shunned, is_beside, failed_s if is_shunned else -math.inf, is_suspect

        slot = _Slot(min([it for it in self._gateways if it != first] or self._gateways, key=rank), now_s)
        slot.task = asyncio.create_task(session.run(self._link, slot.gateway, partial(self._opened, slot)))
        slot.task.add_done_callback(partial(self._ended, slot))
        self._tasks.add(slot.task)
        self._slots.append(slot)

    def _opened(self, slot: _Slot, connection: Connection) -> None:
        if self._link.first is None:
            self._slots.sort(key=lambda other: other is not slot)
            self._pair.closed(self._loop.time(), first=True)
        else:
            self._pair.second_opened(self._loop.time())
        slot.connection, slot.stuck_since_s = connection, self._loop.time()
        self._publish()

    def _ended(self, slot: _Slot, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        cause = None if task.cancelled() else task.exception()
        while isinstance(cause, BaseExceptionGroup):
            cause = cause.exceptions[0]
        if slot in self._slots:
            self._leave(slot, str(cause) or type(cause).__name__)

    def _leave(self, slot: _Slot, why: str) -> None:
        self._link.trouble = f"{slot.gateway}: {why}"
        _log.info("left the gateway at %s", self._link.trouble)
        self._failed_s[slot.gateway] = now_s = self._loop.time()
        if slot.connection and now_s > slot.began_s + self._options.silence_s:
            self._backoff, self._failures = Backoff(), 0
        self._failures += 1
        if self._failures >= len(self._gateways):
            self._failures, self._dial_at_s = 0, now_s + self._backoff.next_wait_s()
        if self._link.has_one_address and self._link.first and slot is not self._slots[0]:
            self._second_until_s, self._dial_at_s = -math.inf, now_s + self._options.silence_s / 2
        self._close(slot)

    def _close(self, slot: _Slot) -> None:
        if slot.connection:
            slot.connection.close()
            self._pair.closed(self._loop.time(), first=slot is self._slots[0])
        if slot.task:
            slot.task.cancel()
        self._slots.remove(slot)
        self._publish()

    def _publish(self) -> None:
        link = self._link
        link.first, link.second, *_ = [*(slot.connection for slot in self._slots), None, None]
        if link.first and link.second and not self._pair.diverted and not self._is_delivering(link.second):
            # A spare gateway is not watched closely enough to carry feeds.
            link.second.end_feeds()
        link.announce()
        link.review.set()
        if self._pair.diverted:
            link.unanswered.review_all()
