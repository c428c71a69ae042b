"""Replays the blocks on a plain model of books and authority, from docs/trading.md.

It decides nothing by itself: it follows each record, and objects if the rules forbid it.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from audit.checks.chain import order_of
from audit.client.keys import created_ms
from audit.client.wire import Value
from audit.history import History, Name, name_of, show

Finding = tuple[str, str]
"""The promise, and how it was broken."""

BEFORE_CANCEL_HALF = ("NotAuthorised", "UnknownAccount", "UnknownMarket", "OrderGone", "OutOfRange")
HEAD_START_S = 0.25
"""Blocks show no stamps. An order is surely ahead of one that was sent this long after its ack."""


@dataclass
class _Resting:
    account: int
    market: int
    side: str
    price: int
    size: int
    queued_s: tuple[float, float]
    """It got its place in the queue between these times."""
    is_cut: bool = False


@dataclass
class _Sweep:
    """What a cancel-all covers. `None` is any."""

    below: bytes
    sender: int | None
    account: int | None
    market: int | None

    def covers(self, name: Name, account: int, market: int) -> bool:
        return (
            name[1] < self.below
            and self.sender in (None, name[0])
            and self.account in (None, account)
            and self.market in (None, market)
        )


@dataclass
class _Grant:
    markets: list[int]
    expires: int | None


def _is_past(time: int | None, now: int) -> bool:
    return time is not None and time < now


class Replay:
    def __init__(self, history: History) -> None:
        self.findings: list[Finding] = []
        self.owners: dict[int, int] = {}
        self.readable: dict[int, set[tuple[int, int]]] = {}
        """By height, the accounts and agents with a grant as that block ends."""
        self._book: dict[Name, _Resting] = {}
        self._uncleared: dict[Name, _Resting] = {}
        """Killed by a large sweep, and still in the levels."""
        self._replaced: dict[bytes, _Resting] = {}
        self._ended_early: set[Name] = set()
        self._history, self._time = history, 0
        self._levels: dict[tuple[int, str, int], int] = {}
        self._dead: set[Name] = set()
        self._sweeps: list[_Sweep] = []
        self._grants: dict[tuple[int, int], _Grant] = {}
        self._dead_men: dict[int, int | None] = {}
        self._halted: set[int] = set()
        self._swept = 0
        self._revoked_by: dict[tuple[int, int], bytes] = {}
        self._taken: dict[Name, int] = defaultdict(int)
        for self._height, block in history.blocks.items():
            self._began, self._time = self._time, block.header.time
            self._fresh: set[tuple[int, int]] = set()
            for record in block.records:
                self._follow(record)
            self._expect_timers()
            self._compare_levels()
            self.readable[self._height] = set(self._grants)

    def broken(self, promise: str) -> Iterator[str]:
        return (how for name, how in self.findings if name == promise)

    def _object(self, promise: str, name: Name, how: str) -> None:
        self.findings.append((promise, f"in block {self._height}, {show(name)} {how}"))

    def _follow(self, record: Value) -> None:
        if record.kind == "Fill":
            self._fill(record.value)
        elif record.kind == "Removed":
            self._removed(name_of(record.order), record.size, record.cause)
        elif record.kind == "Reduced":
            resting = self._book[name_of(record.order)]
            resting.size, resting.is_cut = resting.size - record.size, True
        elif record.kind == "Sweep" and record.value.pending:
            self._sweep(record.value)
        elif record.kind == "Level":
            self._levels[record.market, record.side.kind, record.price] = record.size
        elif record.kind == "Ran":
            name, action, effect = name_of(record.entry), record.entry.action, record.effect
            if order := order_of(action):
                self._order(name, action, order, effect)
            elif action.kind == "Cancel":
                self._cancel((name[0], action.order), effect)
            elif effect.kind != "Rejected":
                self._other(name, action, effect)
            if effect.kind == "Swept" and effect.orders != self._swept:
                self._object("matching", name, f"removed {self._swept} orders, and got {effect}")
            self._swept = 0

    def _removed(self, name: Name, size: int, cause: Value) -> None:
        self._swept += cause.kind in ("CancelAll", "Revoked") and name in self._book
        resting = self._book.pop(name, None) or self._uncleared.pop(name, None)
        if resting and cause.kind == "Replaced":
            self._replaced[cause.by] = resting
        if not (resting.size == size if resting else size == 0 and name in self._ended_early):
            self._object("matching", name, f"lost {size} lots, but was {resting}")

    def _sweep(self, record: Value) -> None:
        scope = _Sweep(b"\xff", record.sender, record.account, record.market)
        for name, resting in list(self._book.items()):
            if scope.covers(name, resting.account, resting.market):
                self._uncleared[name] = self._book.pop(name)
                self._swept += record.cause.kind in ("CancelAll", "Revoked")

    def _may_trade(self, sender: int, account: int, market: int, now: int) -> bool:
        grant = self._grants.get((account, sender))
        return self.owners.get(account) == sender or (
            grant is not None
            and not _is_past(grant.expires, now)
            and market in (grant.markets or [market])
        )

    def _is_switched_off(self, name: Name, now: int) -> bool:
        at = self._dead_men.get(name[0])
        return at is not None and at < now and created_ms(name[1]) < at

    def _queued_s(self, name: Name, order: Value) -> tuple[float, float]:
        old = self._replaced.pop(name[1], None)
        terms = order.account, order.market, order.side.kind, order.price
        if (
            old
            and (old.account, old.market, old.side, old.price) == terms
            and order.size < old.size
        ):
            return old.queued_s
        copies = self._history.copies_of.get(name, [])
        replies = (reply for copy in copies for reply in copy.replies)
        acks = (reply.at_s for reply in replies if reply.verdict.kind in ("Ack", "Outcome"))
        return min((copy.request.at_s for copy in copies), default=-inf), min(acks, default=inf)

    def _order(self, name: Name, action: Value, order: Value, effect: Value) -> None:
        rejection = effect.value.kind if effect.kind == "Rejected" else None
        if action.kind == "Replace" and rejection not in BEFORE_CANCEL_HALF:
            self._kill((name[0], action.old))
        pair = order.account, name[0]
        # A post-only order may have rested at any time in its block.
        is_early = order.time_in_force.kind == "PostOnly" and not rejection
        now = self._began if is_early else self._time
        allowed = self._may_trade(name[0], order.account, order.market, now)
        # The docs leave open which way a grant goes in the millisecond of its expiry.
        is_ending = pair in self._grants and self._grants[pair].expires == self._time
        if rejection == "NotAuthorised" and allowed and not is_ending:
            self._object("revocation", name, "was refused an authority that it had")
        if rejection in ("Halted", None) and bool(rejection) != (order.market in self._halted):
            self._object("matching", name, f"got {effect}, with {self._halted} halted")
        if rejection == "WouldTake" and not self._meets(order):
            self._object("matching", name, "would have met no order, and got WouldTake")
        filled = self._taken.pop(name, 0)
        if filled != (0 if rejection else effect.filled):
            self._object("matching", name, f"has fills of {filled}, and the effect {effect}")
        if rejection:
            return
        if not allowed or pair in self._fresh:
            self._object("revocation", name, f"traded account {order.account} with no grant")
        if (
            name in self._dead
            or self._is_switched_off(name, now)
            or any(sweep.covers(name, order.account, order.market) for sweep in self._sweeps)
        ):
            self._object("cancel_missed", name, "was placed after it was cancelled")
        kind = order.time_in_force.kind
        if (
            filled + effect.resting > order.size
            or effect.market != order.market
            or (filled and kind == "PostOnly")
            or (kind == "FillOrKill" and filled < order.size and not order.reduce_only)
            or (effect.resting and self._meets(order))
            or (effect.resting and kind not in ("PostOnly", "GoodTillCancelled"))
        ):
            self._object("matching", name, f"is {order}, and got {effect}")
        if effect.resting:
            self._book[name] = _Resting(
                order.account,
                order.market,
                order.side.kind,
                order.price,
                effect.resting,
                self._queued_s(name, order),
            )

    def _meets(self, order: Value) -> bool:
        sign = 1 if order.side.kind == "Buy" else -1
        return any(
            resting.market == order.market
            and resting.side != order.side.kind
            and sign * resting.price <= sign * order.price
            for resting in self._book.values()
        )

    def _kill(self, name: Name) -> None:
        self._dead.add(name)
        if name in self._book:
            self._object("cancel_missed", name, "still rests after its cancel")

    def _cancel(self, target: Name, effect: Value) -> None:
        if effect.kind == "Cancelled":
            resting = self._book.pop(target, None)
            due = (resting.market, resting.size) if resting else (None, 0)
            if (effect.market, effect.size) != due:
                self._object("cancel_missed", target, f"was {resting}, but got {effect}")
        if effect.kind == "Cancelled" or effect.value.kind == "OrderGone":
            self._kill(target)

    def _other(self, name: Name, action: Value, effect: Value) -> None:
        sender, key = name
        if effect.kind == "Opened":
            self.owners[effect.account] = action.value.owner
        elif action.kind == "CancelAll":
            whose = action.agent if self.owners.get(action.account) == sender else sender
            self._sweeps.append(_Sweep(key, whose, action.account, action.market))
            self._expect_swept(
                "cancel_missed", _Sweep(b"\xff", whose, action.account, action.market)
            )
        elif action.kind == "Revoke":
            pair = action.account, action.agent
            self._grants.pop(pair, None)
            self._revoked_by[pair] = max(key, self._revoked_by.get(pair, b""))
            self._expect_swept("revocation", _Sweep(b"\xff", action.agent, action.account, None))
        elif action.kind == "Grant":
            pair = action.account, action.agent
            if key < self._revoked_by.get(pair, b""):
                self._object("revocation", name, "granted what a later key had revoked")
            if pair not in self._grants:
                self._fresh.add(pair)
            self._grants[pair] = _Grant(action.markets, action.expires)
        elif action.kind == "DeadMan":
            self._dead_men[sender] = action.at
        elif action.kind == "Operate" and action.value.kind == "Halt":
            self._halted.add(action.value.market)
        elif action.kind == "Operate" and action.value.kind == "Resume":
            self._halted.discard(action.value.market)

    def _expect_timers(self) -> None:
        """As a block ends, no order rests past its authority or its dead-man switch."""
        self._grants = {
            pair: g for pair, g in self._grants.items() if not _is_past(g.expires, self._time)
        }
        for name, resting in self._book.items():
            if not self._may_trade(name[0], resting.account, resting.market, self._time):
                self._object("revocation", name, "outlived its grant")
        for sender, at in list(self._dead_men.items()):
            if at is not None and at < self._time:
                self._sweeps.append(sweep := _Sweep(at.to_bytes(6), sender, None, None))
                self._expect_swept("cancel_missed", sweep)
                del self._dead_men[sender]

    def _expect_swept(self, promise: str, sweep: _Sweep) -> None:
        for name, resting in self._book.items():
            if sweep.covers(name, resting.account, resting.market):
                self._object(promise, name, f"outlived {sweep}")

    def _fill(self, fill: Value) -> None:
        if fill.taker.order:
            self._taken[name_of(fill.taker.order)] += fill.size
        if not fill.maker.order:
            return
        name = name_of(fill.maker.order)
        if name in self._dead or name in self._uncleared:
            self._object("cancel_missed", name, "filled after it was cancelled")
        if self._is_switched_off(name, self._time):
            self._object("cancel_missed", name, "filled after its dead-man switch was due")
        if not self._may_trade(name[0], fill.maker.account, fill.market, self._time):
            self._object("revocation", name, "filled with no grant")
        sign = 1 if fill.taker_side.kind == "Buy" else -1
        resting = self._book.get(name)
        is_passing = resting and any(
            (other.market, other.side) == (resting.market, resting.side)
            and (sign * other.price, other.queued_s[1] + HEAD_START_S)
            < (sign * resting.price, resting.queued_s[0])
            for other in self._book.values()
        )
        if (
            not resting
            or is_passing
            or (fill.market, fill.price) != (resting.market, resting.price)
            or fill.taker_side.kind == resting.side
            or fill.size > resting.size
        ):
            self._object("matching", name, f"was {resting}, and not next in line for {fill}")
        if resting:
            resting.size -= fill.size
            if resting.size <= 0:
                del self._book[name]
                self._ended_early.update([name] * resting.is_cut)

    def _compare_levels(self) -> None:
        sizes: dict[tuple[int, str, int], int] = defaultdict(int)
        for resting in (self._book | self._uncleared).values():
            sizes[resting.market, resting.side, resting.price] += resting.size
        self._levels = {level: size for level, size in self._levels.items() if size}
        if wrong := sizes.items() ^ self._levels.items():
            self.findings.append(("matching", f"in block {self._height}, levels differ: {wrong}"))


def cancel_missed(history: History) -> Iterator[str]:
    return Replay(history).broken("cancel_missed")


def revocation(history: History) -> Iterator[str]:
    return Replay(history).broken("revocation")


def matching(history: History) -> Iterator[str]:
    return Replay(history).broken("matching")
