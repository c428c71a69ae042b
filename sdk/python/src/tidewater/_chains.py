"""Chains of orders, each of which replaces the one before.

A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with
it."""

import asyncio
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple
from uuid import UUID

from .actions import Action, Amend, Cancel, CancelMany, OrderName, Place, Replace
from .errors import Failure, FateUnknown, KeyReused
from .outcomes import Done, Outcome, Placed, Unknown

# How many failed links are remembered. The oldest are forgotten first.
_MOST_KEPT = 1 << 16


@dataclass(slots=True)
class ChainLink:
    sender: int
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
    is_behind: bool = False
    """The order that it replaces has no fate yet."""
    holds: int = 0
    """How many cancels of its chain are on their way. They count on its not being sent meanwhile."""

    def is_waiting(self) -> bool:
        return self.turn is not None and not self.turn.is_set()

    def follow(self) -> None:
        """It goes on if nothing is left to wait for."""
        if not (self.is_behind or self.holds):
            self.release()

    def release(self) -> None:
        if self.turn:
            self.turn.set()


class _Failed(NamedTuple):
    """A failed link can be sent again, so what may rest before it is worked out only when it is cancelled."""

    link: ChainLink
    predecessor: UUID
    root: UUID
    """The order before its run of failed links, which must outlast the memory of those."""
    may_rest: bool


class Named(NamedTuple):
    """A link that a cancel names, and that has earlier orders."""

    link: ChainLink
    root: UUID | None
    """The order that the canceller's own chain began with, whose sender is not known."""


class Earlier(NamedTuple):
    """What must go with a cancel."""

    orders: list[OrderName]
    """Those that may rest or be on their way."""
    links: list[Named]
    held: list[ChainLink]

    def maybe_agents(self) -> list[UUID]:
        """The orders that may be an agent's, unless their chain is known to have replaced them."""
        return [it.root for it in self.links if it.root and not it.link.is_placed]

    def end_holds(self, is_cancelled: bool) -> None:
        """The links of a cancelled chain all go, for the engine to reject. Others wait for their turns."""
        for link in self.held:
            link.holds -= 1
            if is_cancelled:
                link.release()
            else:
                link.follow()


def cancelled(sender: int, action: Action) -> list[OrderName]:
    """The orders that the sender's `action` cancels by name. An owner may name its agent's."""
    if isinstance(action, CancelMany):
        return list(action.orders)
    return [OrderName(sender, action.order)] if isinstance(action, Cancel) else []


def _is_unclear(fate: Outcome | Failure) -> bool:
    return isinstance(fate.effect, Unknown) if isinstance(fate, Outcome) else isinstance(fate, FateUnknown)


class Chains:
    def __init__(self) -> None:
        self._unsettled: dict[UUID, ChainLink] = {}
        self._failed: OrderedDict[UUID, _Failed] = OrderedDict()
        """The links that are not known to have replaced their order."""

    def add(
        self, sender: int, key: UUID, action: Place | Replace | Amend, is_resent: bool
    ) -> asyncio.Event | None:
        """An order is being submitted. Returns what it must wait for, if anything."""
        if (link := self._unsettled.get(key)) is None:
            old = None if isinstance(action, Place) else action.old
            link = ChainLink(sender, old, is_resent, bool(action.order.trigger))
            if old and (before := self._unsettled.get(old)):
                link.turn, link.is_behind = asyncio.Event(), True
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
            successor.is_behind = False
            successor.follow()
        link.successors.clear()
        if old := link.predecessor:
            former, before = self._failed.pop(key, None), self._failed.get(old)
            if not link.is_placed:
                may_rest = link.may_rest or (former is not None and former.may_rest)
                self._failed[key] = _Failed(link, old, before.root if before else old, may_rest)
                if len(self._failed) > _MOST_KEPT:
                    self._failed.popitem(last=False)

    def cancel(self, canceller: int, action: Cancel | CancelMany) -> Earlier:
        """Holds the unsent links of the chains that `action` cancels, and says what else to cancel."""
        earlier = Earlier([], [], [])
        for name in cancelled(canceller, action):
            if (named := self._link(name.key)) is None:
                continue
            chain = list(self._back_from(name.key))
            for link in map(self._unsettled.get, chain):
                if link and link.is_waiting():
                    link.holds += 1
                    earlier.held.append(link)
            if not (before := [(key, self._link(key)) for key in self._live_before(chain)]):
                continue
            # A plain cancel does not say whose order it is.
            sender = named.sender if isinstance(action, Cancel) else name.sender
            earlier.orders.extend(OrderName(link.sender if link else sender, key) for key, link in before)
            root = next((key for key, link in before if link is None and sender == canceller), None)
            earlier.links.append(Named(named, root))
        return earlier

    def _link(self, key: UUID) -> ChainLink | None:
        return self._unsettled.get(key) or (self._failed[key].link if key in self._failed else None)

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
