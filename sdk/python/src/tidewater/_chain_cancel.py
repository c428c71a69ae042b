"""Cancels a chain with one `CancelMany`, under the caller's key.

That is atomic, so whoever looks the key up learns the fate of the whole chain. The caller still gets the kind
of outcome that its own action has.

Any client may send the key again, at any later time, and must not contradict the first. So that outcome
follows only from what the venue had settled by the cancel's block, and is `Swept` where that is not known."""

import asyncio
import copy
from decimal import Decimal
from typing import Protocol
from uuid import UUID

from ._chains import ChainLink, Earlier, cancelled
from ._fate import Tracker, may_pass
from ._link import Link
from ._reader import Reader
from ._time import Backoff
from .actions import Action, Cancel, CancelMany, OrderName
from .errors import Failure, FateUnknown, KeyReused, Refused, TidewaterError
from .outcomes import Cancelled, Committed, Effect, Outcome, Placed, Ran, Rejected, Swept, TooOld

_MOST_NAMES = 200


class Send(Protocol):
    def __call__(self, action: Action, key: UUID | None, *, is_resent: bool = False) -> Tracker: ...


def _stopped_early() -> Cancelled:
    return Cancelled(None, Decimal(0))


def _is_gone(effect: Effect) -> bool:
    return isinstance(effect, Rejected) and effect.reason == "order_gone"


def _is_of_a_plain_cancel(effect: Effect) -> bool:
    return isinstance(effect, Cancelled) or _is_gone(effect)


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
        self._last: Action = self._asked
        """This has the caller's key."""
        self._overflow: list[CancelMany] = []
        """These go before it, under keys of their own. There are none unless there are too many names."""
        if earlier.orders and len(named := cancelled(reader.id, self._asked)) <= _MOST_NAMES:
            names = earlier.orders + named
            ends = reversed(range(len(names), 0, -_MOST_NAMES))
            *self._overflow, self._last = [CancelMany(names[max(0, end - _MOST_NAMES) : end]) for end in ends]
        self._keyed = None if self._overflow else self._track(self._last, key, is_resent=is_resent)

    async def settle(self) -> Outcome | Failure:
        fate = await (asyncio.shield(self._keyed.fate) if self._keyed else self._run(self._key))
        if isinstance(fate, KeyReused) and self._is_resent:
            fate = await self._recall()
        if not isinstance(fate, Outcome) or not isinstance(fate.effect, Swept):
            return fate
        if fate.effect.orders < len(self._earlier.links) and not await self._end_agents_orders():
            return FateUnknown(self._key)
        try:
            return Outcome(fate.height, await self._as_plain_cancel(fate.height, fate.effect) or fate.effect)
        except TidewaterError:
            return fate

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

    async def _run(self, key: UUID | None) -> Outcome | Failure:
        swept = 0
        for action in self._overflow:
            fate = await self._insist(action)
            if not isinstance(fate, Outcome) or not isinstance(fate.effect, Swept):
                return FateUnknown(self._key)
            swept += fate.effect.orders
        last = self._track(self._last, key, is_resent=self._is_resent and key is not None)
        self._keyed = self._keyed or last
        if isinstance(fate := await asyncio.shield(last.fate), Outcome) and isinstance(fate.effect, Swept):
            fate.effect.orders += swept
        # Another of the messages may have run.
        return fate if isinstance(fate, Outcome | KeyReused) or not self._overflow else FateUnknown(self._key)

    async def _recall(self) -> Outcome | Failure:
        """The key may have run as this cancel, from a client that knew more or less of the chain. Nothing
        says which orders that named, so it is believed only if a new key finds nothing left to cancel."""
        try:
            first = (self._keyed and self._keyed.looked_up) or await self._reader.fate(self._key)
        except TidewaterError:
            return FateUnknown(self._key)
        if not isinstance(first, Ran):
            return KeyReused(self._key) if isinstance(first, Committed) else FateUnknown(self._key)
        effect = first.outcome.effect
        if not isinstance(effect, Swept) and not (self._earlier.orders and _is_of_a_plain_cancel(effect)):
            return KeyReused(self._key)
        if not isinstance(again := await self._run(None), Outcome):
            return FateUnknown(self._key)
        found_nothing = again.effect in (Swept(0), _stopped_early()) or _is_gone(again.effect)
        if found_nothing:
            return first.outcome
        # A rejection is the new key's own, and says nothing of the old one.
        return FateUnknown(self._key) if isinstance(again.effect, Rejected) else again

    async def _end_agents_orders(self) -> bool:
        """An owner's chain may begin with an agent's order, which only a plain cancel finds by its key."""
        fates = await asyncio.gather(*(self._insist(Cancel(it)) for it in self._earlier.maybe_agents()))
        return all(isinstance(it, Outcome) and _is_of_a_plain_cancel(it.effect) for it in fates)

    async def _as_plain_cancel(self, height: int, swept: Swept) -> Effect | None:
        """What a plain cancel would have said of the order that it names, if that can be told."""
        if not isinstance(self._asked, Cancel):
            return None
        named = self._earlier.links[0] if self._earlier.links else None
        link = named.link if named else None
        is_own = link is None or link.sender == self._reader.id
        if link and link.outcome:
            ran = link.outcome
        elif named and not named.may_be_live:
            return _stopped_early()
        elif not is_own:
            return None
        elif isinstance(fate := await self._reader.fate(self._asked.order), Ran):
            ran = fate.outcome
        elif isinstance(fate, TooOld) or (link is None and not isinstance(fate, Committed)):
            # A look-up does not find an agent's order, and nothing shows who was an agent then.
            return None
        else:
            return _stopped_early()
        match ran.effect:
            # A link that comes after its cancel may be rejected for another reason first.
            case Rejected(reason) if swept.orders or reason == "cancelled_first" or ran.height >= height:
                return _stopped_early()
            case _ if not swept.orders:
                return (
                    Rejected("order_gone", "the order has already filled, been cancelled or been rejected")
                    if is_own
                    else None
                )
            case Placed(market, _, resting) if ran.height == height:
                return Cancelled(market, resting)
            case Placed(market, _, resting) if link:
                filled = await self._filled(link, self._asked.order, ran.height, height)
                return None if filled is None else Cancelled(market, resting - filled)
        return None

    async def _filled(self, link: ChainLink, key: UUID, start: int, until: int) -> Decimal | None:
        """How much the order traded as it rested, before block `until`."""
        filled, name = Decimal(0), OrderName(link.sender, key)
        while link.account is not None and start < until:
            fills, after = await self._reader.fills(link.account, start)
            if after <= start:
                break
            filled += sum(it.fill.size for it in fills if it.fill.maker and it.fill.maker.order == name)
            start = after
        return filled if start >= until else None
