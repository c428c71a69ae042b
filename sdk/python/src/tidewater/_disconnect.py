"""Cancel on disconnect: a dead-man switch that the client keeps moving for as long as it reaches the venue.

The switch is replicated, so it fires whatever has died. It stops only orders whose keys are older than its
time, and fires once. Hence an order that may rest is sent only under a key that a confirmed switch covers.

Each client has a switch of its own, so that a living one cannot keep a dead one's orders on the book. Until
`finalize` there is only the sender's plain switch. A client that has armed that renews both until its own is
confirmed, and then disarms the plain one.

The only message that disarms it before `finalize` disarms every client's switch afterwards, and no gateway
can say that `finalize` has not just run. So until then the client sets the plain switch to a time that never
comes."""

import asyncio
import contextlib
import itertools
import secrets
from collections.abc import Callable
from functools import partial
from typing import Literal, TypeAlias
from uuid import UUID

from ._connection import Connection
from ._fate import Tracker, may_pass
from ._link import Link
from ._time import Backoff, created_ms
from .actions import Action, Amend, DeadMan, Place, Replace, traffic_class
from .errors import Failure, Refused
from .outcomes import Done, Outcome, Problem, Rejected

_RENEWALS_PER_TIMEOUT = 4
_NEVER_RESTS = ("immediate_or_cancel", "ioc", "fill_or_kill", "fok", "market")
_ASK_EVERY_S = 5
_PLAIN = 0
# The start of the year 9999.
_NEVER_MS = 253_370_764_800_000
_TOO_MANY = Problem(
    "invalid", "64 other clients of this key have a dead-man switch. Disarm them, or wait until they fire"
)

_NOT_SAID = Problem(
    "invalid",
    "the venue did not say whether it keeps a switch for each client, so nothing was disarmed. Try again",
)
_NOT_FINALIZED = ("has been finalized", "unknown field `client`")
"""How a gateway refuses a client's own switch: one of this release, and one of 0.5.0."""

_Send: TypeAlias = Callable[[Action, UUID, Connection | None, float], Tracker]
_Step: TypeAlias = Literal["arm plain", "arm own", "disarm plain"]
"""A message that a renewal is made of."""


def may_rest(action: Action) -> bool:
    """Whether it may leave something that a switch removes."""
    if not isinstance(action, Place | Replace | Amend):
        return traffic_class(action) == "make"
    if action.order.trigger:
        return not action.order.reduce_only
    return action.order.time_in_force.lower().replace("-", "_") not in _NEVER_RESTS


def _rejection(fate: Outcome | Failure) -> str | None:
    return fate.effect.reason if isinstance(fate, Outcome) and isinstance(fate.effect, Rejected) else None


def _is_not_finalized(fate: Outcome | Failure) -> bool:
    is_invalid = isinstance(fate, Refused) and fate.problem.code == "invalid"
    return is_invalid and any(words in str(fate) for words in _NOT_FINALIZED)


def _lasting_refusal(fate: Outcome | Failure) -> Problem | None:
    """A gateway may hear of `finalize` a moment after another, so that refusal passes."""
    if isinstance(fate, Refused) and not may_pass(fate) and not _is_not_finalized(fate):
        return fate.problem
    return _TOO_MANY if _rejection(fate) == "out_of_range" else None


class Armed:
    """The switches that this client may have armed for one sender."""

    def __init__(self) -> None:
        self.number = 1 + secrets.randbelow(2**32 - 1)
        self.plain = self.own = self.is_finalized = False

    def next_steps(self, has_own: bool) -> list[_Step]:
        """Notes what they arm. `has_own` once the venue has confirmed this client's switch."""
        if not self.is_finalized:
            self.plain = True
            return ["arm plain"]
        self.own = True
        return ["disarm plain" if has_own else "arm plain", "arm own"] if self.plain else ["arm own"]

    def action(self, step: _Step, at_ms: int) -> DeadMan:
        if step == "disarm plain":
            return DeadMan(None, _PLAIN)
        return DeadMan(at_ms, self.number) if step == "arm own" else DeadMan(at_ms)

    async def ask_if_finalized(self, link: Link, send: _Send) -> Outcome | Failure:
        """No reply says which rules are in force. So this disarms the client's switch, which is not armed."""
        wait_s = min(link.options.silence_s, link.options.patience_s)
        fate = await asyncio.shield(
            send(DeadMan(None, self.number), link.clock.fresh_key(), None, wait_s).fate
        )
        self.is_finalized |= isinstance(fate, Outcome)
        return fate

    async def disarming(self, link: Link, send: _Send) -> list[tuple[DeadMan, UUID]]:
        """The messages that disarm these switches and no other, with their keys."""
        loop, backoff = asyncio.get_running_loop(), Backoff()
        give_up_s = loop.time() + link.options.patience_s
        while not self.is_finalized:
            # If `finalize` follows the answer, this key spares a plain switch that is set meanwhile.
            key = link.clock.fresh_key()
            if _is_not_finalized(fate := await self.ask_if_finalized(link, send)):
                return [(DeadMan(_NEVER_MS), key)]
            if isinstance(fate, Failure):
                if not may_pass(fate):
                    raise fate
                if loop.time() >= give_up_s:
                    raise Refused(key, _NOT_SAID)
                await asyncio.sleep(backoff.next_wait_s())
        numbers = [_PLAIN] * self.plain + [self.number] * (self.own or not self.plain)
        return [(DeadMan(None, number), link.clock.fresh_key()) for number in numbers]


class Switch:
    def __init__(self, link: Link, sender: int, armed: Armed, timeout_s: float, send: _Send) -> None:
        self._link, self._clock, self._sender, self._send = link, link.clock, sender, send
        self._armed, self._has_own = armed, False
        self._covers_ms: float | Problem = 0
        self._changed = asyncio.Event()
        self._in_flight = 0
        self._decided = 0
        """The number of the newest renewal that the venue has confirmed, or refused for good."""
        self._missed = asyncio.Event()
        """Set a little after the last renewal in flight came to nothing, to call the next before its turn."""
        self._backoff = Backoff()
        self.renewer = asyncio.create_task(self._run(timeout_s))

    def end(self) -> None:
        self.renewer.cancel()
        self._cover(float("inf"))

    def covers(self, key: UUID) -> bool:
        return not isinstance(self._covers_ms, Problem) and created_ms(key) < self._covers_ms

    async def covered(self, key: UUID | None) -> Problem | None:
        """Waits until it covers that key, or else a fresh one. It returns a lasting refusal of the switch."""
        while not isinstance(self._covers_ms, Problem):
            if self.covers(key or self._clock.fresh_key()):
                return None
            await self._changed.wait()
        return self._covers_ms

    def _cover(self, until_ms: float | Problem) -> None:
        self._covers_ms = until_ms
        self._changed.set()
        self._changed.clear()

    async def _run(self, timeout_s: float) -> None:
        await self._learn_which()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._renew(timeout_s))
            while not self._armed.is_finalized:
                await asyncio.sleep(_ASK_EVERY_S)
                if isinstance(await self._armed.ask_if_finalized(self._link, self._send), Outcome):
                    self._missed.set()

    async def _learn_which(self) -> None:
        """Waits until the venue says which switch it keeps. A guess could share one with another client."""
        backoff = Backoff()
        while not (self._armed.plain or self._armed.is_finalized):
            fate = await self._armed.ask_if_finalized(self._link, self._send)
            if isinstance(fate, Outcome) or _is_not_finalized(fate):
                break
            refusal = _lasting_refusal(fate)
            self._cover(refusal or 0)
            await asyncio.sleep(_ASK_EVERY_S if refusal else backoff.next_wait_s())
        self._cover(0)

    async def _renew(self, timeout_s: float) -> None:
        """Each leaves on time, whatever became of the others: the venue heeds the greatest key."""
        for number in itertools.count(1):
            ways = self._ways()
            for step in self._armed.next_steps(self._has_own):
                # Keys may run a little ahead of the venue's clock.
                key = self._clock.fresh_key()
                at_ms = max(created_ms(key), self._clock.now_ms()) + round(timeout_s * 1000)
                for way in ways:
                    self._in_flight += 1
                    fate = self._send(self._armed.action(step, at_ms), key, way, timeout_s).fate
                    fate.add_done_callback(partial(self._renewed, number, step, at_ms))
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

    def _renewed(self, number: int, step: _Step, at_ms: int, sent: asyncio.Future[Outcome | Failure]) -> None:
        self._in_flight -= 1
        if self.renewer.cancelling():
            return
        fate, is_moving = sent.result(), self._armed.plain and not self._has_own
        is_done = isinstance(fate, Outcome) and isinstance(fate.effect, Done)
        refusal = _lasting_refusal(fate)
        if step == "arm own" and is_done:
            self._has_own = True
            if is_moving:
                self._missed.set()
        if step == "disarm plain":
            # If it is superseded, another client has set it since.
            if is_done or _rejection(fate) == "superseded":
                self._armed.plain = False
            elif not refusal:
                self._follow_soon()
        elif number <= self._decided:
            return
        elif is_done:
            self._decided, self._backoff = number, Backoff()
            self._cover(at_ms)
        elif not refusal:
            if not self._in_flight:
                self._follow_soon()
        elif not (step == "arm own" and is_moving):
            self._decided = number
            self._cover(refusal)

    def _follow_soon(self) -> None:
        asyncio.get_running_loop().call_later(self._backoff.next_wait_s(), self._missed.set)
