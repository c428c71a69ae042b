"""Cancels a chain with one `CancelMany`, under the caller's key.

A divider parts the earlier orders from what the caller asked for. From rules 7 on, the venue gives that
message the outcome of the caller's own action, and takes a copy of that action for a retry.

Before `finalize` it is a `CancelMany` like any other. It is then `Swept`, a copy of the caller's action is a
reuse of its key, and it misses an agent's order whose sender the client does not know."""

import asyncio
import copy
from decimal import Decimal
from typing import Protocol
from uuid import UUID

from ._chains import Earlier, cancelled
from ._fate import Tracker, may_pass
from ._link import Link
from ._reader import Reader
from ._time import Backoff
from .actions import Action, Cancel, CancelMany, OrderName
from .errors import Failure, FateUnknown, KeyReused, Refused, TidewaterError
from .outcomes import Cancelled, Committed, Effect, Outcome, Ran, Rejected, Swept

_MOST_NAMES = 200
_DIVIDER = OrderName(2**32 - 1, UUID(int=0))


class Send(Protocol):
    def __call__(self, action: Action, key: UUID | None, *, is_resent: bool = False) -> Tracker: ...


def _is_gone(effect: Effect) -> bool:
    return isinstance(effect, Rejected) and effect.reason == "order_gone"


def _is_of_a_plain_cancel(effect: Effect) -> bool:
    return isinstance(effect, Cancelled) or _is_gone(effect)


def _has_worked(fate: Outcome | Failure) -> bool:
    return isinstance(fate, Outcome) and (
        isinstance(fate.effect, Swept) or _is_of_a_plain_cancel(fate.effect)
    )


def _messages(asked: Cancel | CancelMany, earlier: Earlier, sender: int) -> list[Action]:
    """The last is for the caller's key. There are others only if there are too many names."""
    named, divider, rest = cancelled(sender, asked), _DIVIDER, list(earlier.orders)
    if not rest or len(named) > _MOST_NAMES:
        return [asked]
    if isinstance(asked, Cancel):
        named = [OrderName(earlier.links[0].link.sender, asked.order)]
        divider = OrderName(_DIVIDER.sender, asked.order)
    room = max(_MOST_NAMES - 1 - len(named), 0)
    last = CancelMany([*rest[:room], divider, *named]) if room else asked
    starts = range(room, len(rest), _MOST_NAMES - 1)
    return [*(CancelMany([*rest[it : it + _MOST_NAMES - 1], _DIVIDER]) for it in starts), last]


class ChainCancel:
    def __init__(
        self,
        link: Link,
        reader: Reader,
        send: Send,
        asked: Cancel | CancelMany,
        key: UUID,
        is_resent: bool,
        earlier: Earlier,
    ) -> None:
        """Sends its first copy at once."""
        self._reader, self._track, self._key, self._is_resent = reader, send, key, is_resent
        self._patience_s = link.options.patience_s
        # Copied, so that no later change to it can make a retry differ.
        self._asked, self._earlier = copy.deepcopy(asked), earlier
        *self._overflow, self._last = _messages(self._asked, earlier, reader.id)
        self._swept = 0
        """The orders that the overflow has removed."""
        self._sent = None if self._overflow else self._track(self._last, key, is_resent=is_resent)

    async def settle(self) -> Outcome | Failure:
        if (sent := self._sent or await self._send(self._key, self._is_resent)) is None:
            return FateUnknown(self._key)
        fate = await asyncio.shield(sent.fate)
        if is_reused := isinstance(fate, KeyReused):
            fate = await self._recall(sent)
        elif isinstance(fate, Failure) and self._overflow:
            # Another of the messages has run.
            return FateUnknown(self._key)
        if isinstance(fate, Failure) or not _has_worked(fate):
            return fate
        # The copy that ran may be from a client that knew less of the chain.
        if is_reused or (self._earlier.orders and not sent.ran_own_copy):
            if (sent := await self._send(None)) is None or not _has_worked(await asyncio.shield(sent.fate)):
                return FateUnknown(self._key)
            again = sent.fate.result()
            assert isinstance(again, Outcome)
            found_nothing = again.effect in (Swept(0), Cancelled(None, Decimal(0))) or _is_gone(again.effect)
            fate = again if is_reused and not found_nothing else fate
        if not await self._end_agents_orders(sent):
            return FateUnknown(self._key)
        if isinstance(fate.effect, Swept):
            return Outcome(fate.height, Swept(fate.effect.orders + self._swept))
        return fate

    async def _send(self, key: UUID | None, is_resent: bool = False) -> Tracker | None:
        """Sends the last message, once the others have run."""
        for action in self._overflow:
            fate = await self._insist(action)
            if not (isinstance(fate, Outcome) and isinstance(fate.effect, Swept)):
                return None
            self._swept += fate.effect.orders
        return self._track(self._last, key, is_resent=is_resent)

    async def _insist(self, action: Action) -> Outcome | Failure:
        """Sends a cancel of the client's own. It does no harm twice, so a new key follows a failure."""
        loop, backoff = asyncio.get_running_loop(), Backoff()
        give_up_s = loop.time() + self._patience_s
        while may_pass(fate := await asyncio.shield(self._track(action, None).fate)):
            throttle = fate.problem.throttle if isinstance(fate, Refused) else None
            wait_s = backoff.next_wait_s() + (throttle.retry_after_ms / 1000 if throttle else 0)
            if loop.time() + wait_s >= give_up_s:
                break
            await asyncio.sleep(wait_s)
        return fate

    async def _recall(self, sent: Tracker) -> Outcome | Failure:
        """The key's outcome, if it may have run as this cancel before `finalize`. Nothing says which orders
        that named, so it is believed only if a new key finds nothing left to cancel."""
        try:
            first = sent.looked_up or await self._reader.fate(self._key)
        except TidewaterError:
            return FateUnknown(self._key)
        if not isinstance(first, Ran):
            return KeyReused(self._key) if isinstance(first, Committed) else FateUnknown(self._key)
        effect = first.outcome.effect
        may_be_this = isinstance(effect, Swept) or (self._earlier.orders and _is_of_a_plain_cancel(effect))
        return first.outcome if may_be_this else KeyReused(self._key)

    async def _end_agents_orders(self, sent: Tracker) -> bool:
        """An owner's chain may begin with an agent's order. Before `finalize` only a `Cancel` finds it."""
        if not self._earlier.maybe_agents() or (not self._overflow and await self._ran_whole(sent)):
            return True
        fates = await asyncio.gather(*(self._insist(Cancel(it)) for it in self._earlier.maybe_agents()))
        return all(map(_has_worked, fates))

    async def _ran_whole(self, sent: Tracker) -> bool:
        """Whether it ran under rules 7. One more copy of its key can do nothing but show that."""
        if isinstance(self._asked, Cancel):
            fate = sent.fate.result()
            return isinstance(fate, Outcome) and _is_of_a_plain_cancel(fate.effect)
        return isinstance(await asyncio.shield(self._track(self._asked, sent.key).fate), Outcome)
