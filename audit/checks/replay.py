"""Replays the blocks on a plain model of books and authority, from docs/trading.md.

It decides nothing by itself: it follows each record, and objects if the rules forbid it.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit.checks.chain import order_of
from audit.client.wire import Value
from audit.history import History, Name, name_of, show

Finding = tuple[str, str]
"""The promise, and how it was broken."""

BEFORE_CANCEL_HALF = ("NotAuthorised", "UnknownAccount", "UnknownMarket", "OrderGone", "OutOfRange")


@dataclass
class _Resting:
    account: int
    market: int
    side: str
    price: int
    size: int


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


class Replay:
    def __init__(self, history: History) -> None:
        self.findings: list[Finding] = []
        self.owners: dict[int, int] = {}
        self.readable: dict[int, set[tuple[int, int]]] = {}
        """By height, the accounts and agents with a grant as that block ends."""
        self._book: dict[Name, _Resting] = {}
        self._levels: dict[tuple[int, str, int], int] = {}
        self._dead: set[Name] = set()
        self._sweeps: list[_Sweep] = []
        self._granted_in: dict[tuple[int, int], int] = {}
        self._revoked_by: dict[tuple[int, int], bytes] = {}
        self._taken: dict[Name, int] = defaultdict(int)
        for self._height, block in history.blocks.items():
            for record in block.records:
                self._follow(record)
            self._compare_levels()
            self.readable[self._height] = set(self._granted_in)

    def broken(self, promise: str) -> Iterator[str]:
        return (how for name, how in self.findings if name == promise)

    def _object(self, promise: str, name: Name, how: str) -> None:
        self.findings.append((promise, f"in block {self._height}, {show(name)} {how}"))

    def _follow(self, record: Value) -> None:
        if record.kind == "Fill":
            self._fill(record.value)
        elif record.kind == "Removed":
            name = name_of(record.order)
            resting = self._book.pop(name, None)
            if not resting or resting.size != record.size:
                self._object("matching", name, f"lost {record.size} lots, but was {resting}")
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

    def _may_trade(self, sender: int, account: int) -> bool:
        granted_in = self._granted_in.get((account, sender), self._height)
        return self.owners.get(account) == sender or granted_in < self._height

    def _order(self, name: Name, action: Value, order: Value, effect: Value) -> None:
        rejection = effect.value.kind if effect.kind == "Rejected" else None
        if action.kind == "Replace" and rejection not in BEFORE_CANCEL_HALF:
            self._kill((name[0], action.old))
        allowed = self._may_trade(name[0], order.account)
        if rejection == "NotAuthorised" and allowed:
            self._object("revocation", name, "was refused an authority that it had")
        filled = self._taken.pop(name, 0)
        if filled != (0 if rejection else effect.filled):
            self._object("matching", name, f"has fills of {filled}, and the effect {effect}")
        if rejection:
            return
        if not allowed:
            self._object("revocation", name, f"traded account {order.account} with no grant")
        if name in self._dead or any(
            sweep.covers(name, order.account, order.market) for sweep in self._sweeps
        ):
            self._object("cancel_missed", name, "was placed after it was cancelled")
        kind = order.time_in_force.kind
        if (
            filled + effect.resting > order.size
            or (filled and kind == "PostOnly")
            or (effect.resting and kind not in ("PostOnly", "GoodTillCancelled"))
        ):
            self._object("matching", name, f"is {order}, and got {effect}")
        if effect.resting:
            self._book[name] = _Resting(
                order.account, order.market, order.side.kind, order.price, effect.resting
            )

    def _kill(self, name: Name) -> None:
        self._dead.add(name)
        if name in self._book:
            self._object("cancel_missed", name, "still rests after its cancel")

    def _cancel(self, target: Name, effect: Value) -> None:
        if effect.kind == "Cancelled":
            resting = self._book.pop(target, None)
            if effect.size != (resting.size if resting else 0):
                self._object("cancel_missed", target, f"was {resting}, but got {effect}")
        if effect.kind == "Cancelled" or effect.value.kind == "OrderGone":
            self._kill(target)

    def _other(self, name: Name, action: Value, effect: Value) -> None:
        sender, key = name
        if effect.kind == "Opened":
            self.owners[effect.account] = action.value.owner
        elif action.kind == "CancelAll":
            whose = action.agent if self.owners.get(action.account) == sender else sender
            self._sweeps.append(sweep := _Sweep(key, whose, action.account, action.market))
            self._expect_swept("cancel_missed", sweep)
        elif action.kind == "Revoke":
            pair = action.account, action.agent
            self._granted_in.pop(pair, None)
            self._revoked_by[pair] = max(key, self._revoked_by.get(pair, b""))
            self._expect_swept("revocation", _Sweep(b"\xff", action.agent, action.account, None))
        elif action.kind == "Grant":
            pair = action.account, action.agent
            if key < self._revoked_by.get(pair, b""):
                self._object("revocation", name, "granted what a later key had revoked")
            self._granted_in.setdefault(pair, self._height)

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
        if name in self._dead:
            self._object("cancel_missed", name, "filled after it was cancelled")
        if not self._may_trade(name[0], fill.maker.account):
            self._object("revocation", name, "filled with no grant")
        sign = 1 if fill.taker_side.kind == "Buy" else -1
        opposite = [
            other
            for other, resting in self._book.items()
            if resting.market == fill.market and resting.side != fill.taker_side.kind
        ]
        # The book is in order of arrival, and `min` gives the first of equals.
        best = min(opposite, key=lambda other: sign * self._book[other].price, default=None)
        resting = self._book.get(name)
        if not resting or name != best or fill.price != resting.price or fill.size > resting.size:
            self._object("matching", name, f"was {resting}, and not next in line for {fill}")
        if resting:
            resting.size -= fill.size
            if resting.size <= 0:
                del self._book[name]

    def _compare_levels(self) -> None:
        sizes: dict[tuple[int, str, int], int] = defaultdict(int)
        for resting in self._book.values():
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
