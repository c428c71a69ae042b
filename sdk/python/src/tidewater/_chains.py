"""Chains of orders, each of which replaces the one before.

A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with
it."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass
from uuid import UUID

from .actions import Action, Cancel, CancelMany, OrderName
from .errors import Failure, FateUnknown
from .outcomes import Done, Outcome, Placed, Rejected, Unknown

# Links that are remembered after they have failed to replace their order. The oldest are forgotten first.
_MOST_FAILED = 1 << 16


@dataclass(slots=True)
class ChainLink:
    predecessor: UUID | None
    is_resent: bool
    """Its key may have been sent before this client had it."""
    fate: asyncio.Future[Outcome | Failure]
    is_stop: bool
    turn: asyncio.Event | None = None
    """Set once it may be sent. `None` if it never had to wait."""
    is_held: bool = False
    """It waits until the orders before it have been cancelled, and it can no longer place anything."""

    def is_waiting(self) -> bool:
        return self.turn is not None and not self.turn.is_set()

    def follow(self, _predecessors_fate: object) -> None:
        if not self.is_held:
            self.release()

    def release(self) -> None:
        if self.turn:
            self.turn.set()


def cancelled(sender: int, action: Action) -> list[OrderName]:
    """The orders that the sender's `action` cancels by name. An owner may name its agent's."""
    if isinstance(action, CancelMany):
        return list(action.orders)
    return [OrderName(sender, action.order)] if isinstance(action, Cancel) else []


def cancel_of(sender: int, name: OrderName) -> Action:
    """How the sender cancels that order."""
    return Cancel(name.key) if name.sender == sender else CancelMany([name])


def _is_unclear(fate: Outcome | Failure) -> bool:
    return isinstance(fate.effect, Unknown) if isinstance(fate, Outcome) else isinstance(fate, FateUnknown)


def is_gone(fate: Outcome | Failure) -> bool:
    """Whether the order of a cancel with this fate can no longer rest."""
    if _is_unclear(fate) or isinstance(fate, Failure):
        return False
    return not isinstance(fate.effect, Rejected) or fate.effect.reason == "order_gone"


class Chains:
    def __init__(self) -> None:
        self._unsettled: dict[UUID, ChainLink] = {}
        self._failed: OrderedDict[UUID, list[UUID]] = OrderedDict()
        """By the key of a link that placed nothing: the orders of its chain that may still rest."""

    def add(self, key: UUID, link: ChainLink) -> None:
        if link.predecessor and (before := self._unsettled.get(link.predecessor)):
            link.turn = asyncio.Event()
            before.fate.add_done_callback(link.follow)
        self._unsettled[key] = link

    def settle(self, key: UUID, fate: Outcome | Failure) -> None:
        link = self._unsettled.pop(key, None)
        success = Done if link and link.is_stop else Placed
        is_placed = isinstance(fate, Outcome) and isinstance(fate.effect, success)
        if link and link.predecessor and not is_placed:
            self._failed[key] = self._live_from(link.predecessor) + [key] * _is_unclear(fate)
            if len(self._failed) > _MOST_FAILED:
                self._failed.popitem(last=False)

    def cancel(self, named: list[OrderName]) -> tuple[list[OrderName], list[ChainLink]]:
        """What else to cancel with these orders, and the unsent links that are held until that is done."""
        orders: list[OrderName] = []
        held: list[ChainLink] = []
        for name in named:
            if (key := name.key) in self._unsettled or key in self._failed:
                orders += [OrderName(name.sender, order) for order in self._live_from(key) if order != key]
                for _, link in self._back_from(key):
                    if link and link.is_waiting() and not link.is_held:
                        link.is_held = True
                        held.append(link)
        return orders, held

    def _live_from(self, newest: UUID) -> list[UUID]:
        """What may rest or be on its way, of this order and those before it."""
        live: list[UUID] = []
        for key, link in self._back_from(newest):
            if link is None:
                live += self._failed.get(key, [key])
            elif link.is_resent or not link.is_waiting():
                live.append(key)
        return live

    def _back_from(self, key: UUID) -> Iterator[tuple[UUID, ChainLink | None]]:
        """The chain back to the first order that has its fate. Callers choose keys, so it may be a loop."""
        for _ in range(len(self._unsettled) + 1):
            yield key, (link := self._unsettled.get(key))
            if link is None or link.predecessor is None:
                return
            key = link.predecessor
