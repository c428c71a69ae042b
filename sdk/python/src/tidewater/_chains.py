"""Chains of orders, each of which replaces the one before.

A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with
it."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar
from uuid import UUID

from .actions import Action, Amend, Cancel, CancelMany, OrderName, Place, Replace
from .errors import Failure, FateUnknown, KeyReused
from .outcomes import Done, Fate, Outcome, Placed, Rejected, Unknown

# How many failed links, and how many cancels of chains, are remembered. The oldest are forgotten first.
_MOST_KEPT = 1 << 16

K = TypeVar("K")
V = TypeVar("V")


@dataclass(slots=True)
class ChainLink:
    predecessor: UUID | None
    is_resent: bool
    """Its key may have been sent before this client had it."""
    is_stop: bool
    submissions: int = 0
    """How many of its key have no fate yet."""
    is_placed: bool = False
    may_rest: bool = False
    successors: list["ChainLink"] = field(default_factory=list)
    turn: asyncio.Event | None = None
    """Set once it may be sent. `None` if it never had to wait."""
    is_held: bool = False
    """It waits until the orders before it have been cancelled, and it can no longer place anything."""

    def is_waiting(self) -> bool:
        return self.turn is not None and not self.turn.is_set()

    def follow(self) -> None:
        if not self.is_held:
            self.release()

    def release(self) -> None:
        if self.turn:
            self.turn.set()


class _Failed(NamedTuple):
    """A failed link can be sent again, so what may rest before it is worked out only when it is cancelled."""

    predecessor: UUID
    root: UUID
    """The order before its run of failed links, which must outlast the memory of those."""
    may_rest: bool


def _remember(kept: OrderedDict[K, V], key: K, value: V) -> None:
    kept[key] = value
    if len(kept) > _MOST_KEPT:
        kept.popitem(last=False)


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
        self._failed: OrderedDict[UUID, _Failed] = OrderedDict()
        """The links that are not known to have replaced their order."""
        self._endings: OrderedDict[tuple[int, UUID], Fate | None] = OrderedDict()
        """The fates of the cancels that had several parts. The venue knows only of the caller's part."""

    def add(self, key: UUID, action: Place | Replace | Amend, is_resent: bool) -> asyncio.Event | None:
        """An order is being submitted. Returns what it must wait for, if anything."""
        if (link := self._unsettled.get(key)) is None:
            old = None if isinstance(action, Place) else action.old
            link = ChainLink(old, is_resent, bool(action.order.trigger))
            if old and (before := self._unsettled.get(old)):
                link.turn = asyncio.Event()
                before.successors.append(link)
            self._unsettled[key] = link
        link.submissions += 1
        return link.turn

    def settle(self, key: UUID, fate: Outcome | Failure | None) -> None:
        """One submission of `key` has its fate, or has ended with nothing sent."""
        link = self._unsettled[key]
        if isinstance(fate, Outcome) and isinstance(fate.effect, Done if link.is_stop else Placed):
            link.is_placed = True
        elif fate is not None and (_is_unclear(fate) or isinstance(fate, KeyReused)):
            link.may_rest = True
        link.submissions -= 1
        if link.submissions:
            return
        del self._unsettled[key]
        for successor in link.successors:
            successor.follow()
        if old := link.predecessor:
            former, before = self._failed.pop(key, None), self._failed.get(old)
            if not link.is_placed:
                may_rest = link.may_rest or (former is not None and former.may_rest)
                _remember(self._failed, key, _Failed(old, before.root if before else old, may_rest))

    def cancel(self, named: list[OrderName]) -> tuple[list[OrderName], list[ChainLink]]:
        """What else to cancel with these orders, and the unsent links that are held until that is done."""
        orders: list[OrderName] = []
        held: list[ChainLink] = []
        for name in named:
            if name.key in self._unsettled or name.key in self._failed:
                chain = list(self._back_from(name.key))
                orders += [OrderName(name.sender, order) for order in self._live_before(chain)]
                for link in map(self._unsettled.get, chain):
                    if link and link.is_waiting() and not link.is_held:
                        link.is_held = True
                        held.append(link)
        return orders, held

    def note_ending(self, sender: int, key: UUID, fate: Fate | None) -> None:
        _remember(self._endings, (sender, key), fate)

    def ending(self, sender: int, key: UUID) -> Fate | None:
        return self._endings.get((sender, key))

    def _live_before(self, chain: list[UUID]) -> list[UUID]:
        """What may rest or be on its way, of the orders before a chain's newest."""
        live = [key for key in chain[1:] if self._may_be_live(key)]
        oldest = next((self._failed[key] for key in reversed(chain) if key in self._failed), None)
        return [*live, oldest.root] if oldest and oldest.root not in chain else live

    def _may_be_live(self, key: UUID) -> bool:
        if link := self._unsettled.get(key):
            return link.is_resent or not link.is_waiting()
        return key not in self._failed or self._failed[key].may_rest

    def _back_from(self, key: UUID | None) -> Iterator[UUID]:
        """The chain back to the last order known to be placed. Callers choose keys, so it may be a loop."""
        visited = set()
        while key is not None and key not in visited:
            yield key
            visited.add(key)
            link = self._unsettled.get(key) or self._failed.get(key)
            key = link.predecessor if link else None
