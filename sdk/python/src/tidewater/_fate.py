"""Folds the copies of one key into one fate.

One copy is in flight at a time, or two while a gateway is in trouble. A copy that is not explicitly
refused may have entered a batch, and from then on only the venue's replicated word settles the key: an
outcome, or "never ran"."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple, TypeAlias
from uuid import UUID

import msgspec

from . import _wire as wire
from ._asking import Setback, catch_up
from ._attempt import Attempt
from ._chains import Chains, cancelled
from ._connection import Connection
from ._link import Link
from ._reader import QueryRoom, Reader
from ._time import KEY_FUTURE_MS, KEY_LIFETIME_MS, Backoff, created_ms
from .actions import Action, Amend, CancelAll, Place, Prices, Quote, Replace, TrafficClass, traffic_class
from .errors import (
    Expired,
    Failure,
    FateUnknown,
    KeyReused,
    QueryFailed,
    Refused,
    TidewaterError,
    Unreachable,
)
from .outcomes import Details, NeverRan, Outcome, PartlyPriced, Problem, Ran, TooOld

_NEVER_SENT = Problem("unavailable", "no gateway could be reached")
_NO_TURN = Problem("invalid", "the order that it replaces had no fate in time")
_BEHIND = "a gateway that may be behind what this client has been told called it invalid"
_WORTH_RETRYING = ("throttled", "unavailable", "key_in_future")
_IN_DOUBT = wire.Verdict("in_doubt")
# The most that a submit adds to its action's JSON.
_ENVELOPE_BYTES = 128


class Shared(NamedTuple):
    """What the senders of one client have in common."""

    windows: Mapping[TrafficClass | None, asyncio.Semaphore]
    """One for each class, so that no cancel waits for room behind orders."""
    queries: QueryRoom
    tasks: set[asyncio.Task[Any]]
    chains: Chains


class Pause(NamedTuple):
    """After a throttle, the sender sends nothing in that class for as long as the venue asked."""

    until_s: float
    cause: Problem


Pauses: TypeAlias = dict[TrafficClass | None, Pause]
_Copy: TypeAlias = tuple[Connection, wire.Reply | None]
"""Where a copy went, and its final reply."""


def _verdict_of(reply: wire.Reply | None) -> wire.Verdict:
    return reply.verdict if isinstance(reply, wire.Copy) else _IN_DOUBT


def may_pass(fate: Outcome | Failure) -> bool:
    """Whether the same action may fare better under a new key."""
    return fate.problem.code in _WORTH_RETRYING if isinstance(fate, Refused) else isinstance(fate, Failure)


class Tracker:
    def __init__(
        self,
        link: Link,
        reader: Reader,
        shared: Shared,
        pauses: Pauses,
        action: Action,
        used_key: UUID | None = None,
        window: asyncio.Semaphore | None = None,
        fresh_key: UUID | None = None,
        *,
        withheld: Problem | None = None,
        via: Connection | None = None,
        worth_s: float | None = None,
        called_s: float | None = None,
        covered: Callable[[UUID, float], Awaitable[Problem | None]] | None = None,
    ) -> None:
        """Sends the first copy at once if it can, so that messages leave in the order of their keys.

        The caller has taken room in `window`, which is given back with the fate. Of a key that is
        `withheld` no copy is sent, but a used one is still looked up. The first copy goes `via` that
        connection. A message that is of `worth_s` for so long is not sent after that, and never looked up.
        Its time for retries counts from `called_s`. It first waits until the switch has it `covered`."""
        self.key = used_key or fresh_key or link.clock.fresh_key()
        self._link, self._reader, self._shared, self._pauses = link, reader, shared, pauses
        self._class = traffic_class(action)
        # Encoded once, so that no later change to `action` can make a retry differ.
        encoded = msgspec.Raw(wire.encode_action(action))
        self._request = {"type": "submit", "sender": reader.id, "key": self.key, "action": encoded}
        self._window = window
        self._priced = tuple(action.prices) if isinstance(action, Prices) else ()
        self._is_ladder = isinstance(action, Quote)
        old = action.old if isinstance(action, (Replace, Amend)) else None
        cancels = cancelled(reader.id, action)
        self._removes = [old] if old else [it.key for it in cancels if it.sender == reader.id]
        self._removes_all = isinstance(action, CancelAll) and action == CancelAll()
        self._doubted: tuple[Connection, float] | None = None
        """The gateway that called the last copy in doubt, and when."""
        self._key_was_used = used_key is not None
        self._in_doubt = self._key_was_used
        self.looked_up: Ran | None = None
        """What a used key did, if that had to be asked."""
        self.ran_own_copy = False
        """Otherwise its outcome may be that of another client's copy."""
        self._last_refusal = _NEVER_SENT
        self._loop = asyncio.get_running_loop()
        self.fate: asyncio.Future[Outcome | Failure] = self._loop.create_future()
        self._turn: asyncio.Event | None = None
        self._covered = covered
        self._is_order = False
        if isinstance(action, (Place, Replace, Amend)):
            self._is_order = True
            self._turn = shared.chains.add(reader.id, self.key, action, self._key_was_used)
        life_ms = KEY_LIFETIME_MS + min(created_ms(self.key) - link.clock.now_ms(), KEY_FUTURE_MS)
        self._deadline_s = (now_s := self._loop.time()) + life_ms / 1000
        self._retry_until_s = min((called_s or now_s) + link.options.retry_for_s, self._deadline_s)
        self._wants_look_up = worth_s is None
        if worth_s is not None:
            self._deadline_s = min(self._deadline_s, now_s + worth_s)
            self._retry_until_s = min(self._retry_until_s, self._deadline_s)
        self._first: _Copy | None = None
        self._sent_s = now_s
        self._told = link.told
        self._went_behind = False
        """The last copy went to a gateway that had not shown all that was told before this message."""
        self._is_too_long = len(encoded) + _ENVELOPE_BYTES > wire.MAX_MESSAGE_BYTES
        link.pair.sent()
        if self._is_too_long:
            self._last_refusal = Problem("invalid", f"the message is over {wire.MAX_MESSAGE_BYTES} bytes")
        elif withheld:
            self._withhold(withheld)
        elif (connection := via or link.current(reader.id)) and not (self._pause() or self._turn or covered):
            self._send(connection, now_s, self._first_answered)
            return
        self._proceed()

    def _withhold(self, why: Problem) -> None:
        self._last_refusal, self._retry_until_s, self._turn = why, self._loop.time(), None

    def _send(
        self, connection: Connection, now_s: float, on_reply: Callable[[Connection, wire.Reply | None], None]
    ) -> None:
        self._sent_s, is_cancel = now_s, self._class in ("cancel", "exit")
        self._went_behind = self._told.is_ahead_of(connection)
        attempt = Attempt(
            self._link,
            connection,
            self._request,
            is_cancel,
            now_s,
            self._retry_until_s,
            self._doubt,
            on_reply,
        )
        connection.call_for(attempt, self._request, self._deadline_s)

    def _doubt(self) -> None:
        self._in_doubt = True

    def _first_answered(self, connection: Connection, reply: wire.Reply | None) -> None:
        """Nearly every first copy gets an outcome, so only the rest cost a task."""
        verdict = _verdict_of(reply)
        if verdict.outcome and not verdict.outcome.lacks_details(verdict.duplicate):
            self._link.hear(connection, verdict.outcome.height)
            self.ran_own_copy = not verdict.duplicate
            self._report(verdict.outcome)
        else:
            self._first = (connection, reply)
            self._loop.call_soon(self._proceed)

    def _proceed(self) -> None:
        if self._link.closed:
            self._report(FateUnknown(self.key))
        else:
            self._shared.tasks.add(task := asyncio.create_task(self._settle_with_details()))
            task.add_done_callback(self._task_ended)

    def _task_ended(self, task: asyncio.Task[Outcome | Failure]) -> None:
        self._shared.tasks.discard(task)
        self._report(FateUnknown(self.key) if task.cancelled() else task.result())

    def _report(self, fate: Outcome | Failure) -> None:
        if isinstance(fate, Outcome):
            link = self._link
            link.resting.ran(self._reader.id, self.key, fate.effect, self._removes, self._removes_all)
            if not (link.has_traded or link.second or link.has_one_address):
                link.review.set()
            link.has_traded = True
            if self._class in ("cancel", "make"):
                link.pair.waited(self._loop.time() - self._sent_s)
        if self._window:
            self._window.release()
        if self._is_order:
            self._shared.chains.settle(self.key, fate)
        self.fate.set_result(fate)

    async def _settle_with_details(self) -> Outcome | Failure:
        if self._covered and (problem := await self._covered(self.key, self._retry_until_s)):
            self._withhold(problem)
        if self._turn:
            try:
                async with asyncio.timeout_at(self._retry_until_s):
                    await self._turn.wait()
            except TimeoutError:
                self._last_refusal = _NO_TURN
        fate = await self._settle()
        if isinstance(fate, Outcome) and fate.lacks_details():
            # The outcome is known by now, and stands even if the client is closed meanwhile.
            with contextlib.suppress(TidewaterError, asyncio.CancelledError):
                self._explain(fate, await self._reader.details(self.key))
        return fate

    def _explain(self, outcome: Outcome, details: Details) -> None:
        """Only the message itself names a symbol that is not listed."""
        outcome.details, symbols = details, dict(enumerate(sorted(self._priced)))
        for refused in details.refused_prices:
            refused.market = refused.market or symbols.get(refused.place)
        if isinstance(outcome.effect, PartlyPriced) and details.refused_prices:
            outcome.effect.market = details.refused_prices[0].market

    async def _settle(self) -> Outcome | Failure:
        backoff = Backoff()
        due_s = self._loop.time()
        while copy := await self._next_copy(due_s):
            connection, reply = copy
            verdict = _verdict_of(reply)
            if verdict.outcome:
                self._link.hear(connection, verdict.outcome.height)
                self.ran_own_copy = not verdict.duplicate
            if fate := self._fate_of(verdict):
                self._leave_doubted_for(connection)
                return fate
            due_s = self._loop.time() + backoff.next_wait_s()
            if verdict.error is None:
                self._in_doubt = True
                self._doubted = None if connection.closed else (connection, self._loop.time())
                if connection.closed and self._link.current(self._reader.id):
                    # With no wait, what a lost connection held goes to the second gateway in its order.
                    due_s = self._loop.time()
                continue
            self._last_refusal = verdict.error
            if throttle := verdict.error.throttle:
                wait_s = throttle.retry_after_ms / 1000
                self._pauses[throttle.traffic_class] = Pause(self._loop.time() + wait_s, verdict.error)
                due_s += wait_s
            elif verdict.error.code == "unavailable":
                connection.unavailable.set()
            elif verdict.error.code == "invalid" and self._went_behind:
                # It may not know of a market that this client has seen listed.
                self._last_refusal = Problem("unavailable", f"{_BEHIND}: {verdict.error.message}")
                with contextlib.suppress(Setback, QueryFailed):
                    await catch_up(connection, self._reader.id, self._told)
                due_s = self._loop.time() + backoff.next_wait_s()
        if not self._in_doubt:
            return Refused(self.key, self._last_refusal)
        if not self._wants_look_up:
            return FateUnknown(self.key)
        try:
            give_up_s = max(self._deadline_s, self._loop.time()) + self._link.options.patience_s
            async with asyncio.timeout_at(give_up_s):
                return await self._look_up()
        except TimeoutError:
            return FateUnknown(self.key)

    def _leave_doubted_for(self, other: Connection) -> None:
        """`other` has delivered. The gateway that could not is left, unless it has delivered since."""
        if self._doubted:
            doubted, since_s = self._doubted
            if doubted is not other and doubted.newest_outcome[1] < since_s:
                doubted.unavailable.set()

    def _pause(self) -> Pause | None:
        """A ladder is never held back: even one that is over its share pulls the old quotes."""
        pause = None if self._is_ladder else self._pauses.get(self._class)
        return pause if pause and pause.until_s > self._loop.time() else None

    async def _next_copy(self, due_s: float) -> _Copy | None:
        """The next copy, once it is answered, or `None` when sending again is useless or too late."""
        if copy := self._first:
            self._first = None
            return copy
        if self._last_refusal.code not in _WORTH_RETRYING:
            return None
        # A throttle on another message delays each copy once. Heeding those that follow could starve it.
        if pause := self._pause():
            due_s, self._last_refusal = max(due_s, pause.until_s), pause.cause
        if due_s >= self._retry_until_s:
            return None
        await asyncio.sleep(due_s - self._loop.time())
        try:
            async with asyncio.timeout_at(self._retry_until_s):
                other = self._doubted and await self._link.other_than(self._doubted[0], self._reader.id)
                connection = other or await self._link.connection(self._reader.id)
        except (TimeoutError, Unreachable):
            return None
        answered: asyncio.Future[_Copy] = self._loop.create_future()
        self._send(connection, self._loop.time(), lambda went, reply: answered.set_result((went, reply)))
        return await asyncio.shield(answered)

    def _fate_of(self, verdict: wire.Verdict) -> Outcome | Failure | None:
        match verdict.type:
            case "outcome":
                return verdict.outcome
            case "expired":
                return Expired(self.key)
            case "key_reused":
                return KeyReused(self.key)
            case wire.UNREADABLE:
                return FateUnknown(self.key)
            case "too_old":
                return FateUnknown(self.key) if self._in_doubt else Expired(self.key)
        return None

    async def _look_up(self) -> Outcome | Failure:
        """Asks until the answer is final, which it is at the latest once the deadline has passed."""
        backoff = Backoff()
        while True:
            try:
                match await self._reader.fate(self.key):
                    case Ran(outcome) if not self._key_was_used:
                        return outcome
                    case Ran() as ran:
                        self.looked_up = ran
                        if fate := await self._compare_content():
                            return fate
                    case NeverRan():
                        return Expired(self.key)
                    case TooOld():
                        return FateUnknown(self.key)
            except QueryFailed as failed:
                if failed.problem.code == wire.UNREADABLE:
                    return FateUnknown(self.key)
            except TidewaterError:
                pass
            await asyncio.sleep(backoff.next_wait_s())

    async def _compare_content(self) -> Outcome | Failure | None:
        """The key has run, so one more copy can do nothing but show whether it ran with this action."""
        if self._is_too_long:
            return KeyReused(self.key)
        verdict = _verdict_of(await (await self._link.reader(self._reader.id)).call(self._request))
        # This gateway knows that the key ran, and so knows whatever market it ran in.
        if verdict.error and verdict.error.code == "invalid":
            return KeyReused(self.key)
        return self._fate_of(verdict)
