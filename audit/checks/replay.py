"""Replays the blocks on a plain model of books and authority, from docs/trading.md.

It decides nothing by itself: it follows each record, and objects if the rules forbid it.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from audit.checks.actions import grant_of, is_amendment, order_of, predecessor_of, rejection_of
from audit.checks.model import ANY_KEY, Cancels, Grant, Resting, Scope
from audit.client.keys import OPERATOR, created_ms
from audit.client.wire import Value
from audit.history import History, Name, name_of, show

Finding = tuple[str, str]
"""The promise, and how it was broken."""
Level = tuple[int, str, int]
"""The market, side and price."""

BEFORE_CANCEL_HALF = ("NotAuthorised", "UnknownAccount", "UnknownMarket", "OrderGone", "OutOfRange")
HEAD_START_S = 0.25
"""Blocks show no stamps. An order is surely ahead of one that was sent this long after its ack."""


def _is_past(time: int | None, now: int) -> bool:
    return time is not None and time < now


class Replay:
    def __init__(self, history: History) -> None:
        self.findings: list[Finding] = []
        self.owners: dict[int, int] = {}
        self.readable: dict[int, set[tuple[int, int]]] = {}
        """By height, the accounts and agents with a grant as that block ends."""
        self.killed: dict[int, list[Name]] = defaultdict(list)
        """By height, the orders that one record stood for."""
        self._book: dict[Name, Resting] = {}
        self._uncleared: dict[Name, Resting] = {}
        """Killed by a large sweep, and perhaps still in the levels."""
        self._dead_lots: dict[Level, int] = defaultdict(int)
        """The dead that each level showed as the last block ended, and those killed since."""
        self._replaced: dict[bytes, Resting] = {}
        self._ended_early: set[Name] = set()
        self._history, self._time = history, 0
        self._levels: dict[Level, int] = {}
        self._cancels = Cancels(self.owners)
        self._pulled: list[tuple[Name, Resting]] = []
        self._quoted: list[Name] = []
        """What the message whose `Ran` is to come has cancelled, and quoted."""
        self._filled: dict[Name, int] = defaultdict(int)
        """With all that the orders that it amended had filled."""
        self._sweeps: list[Scope] = []
        self._grants: dict[tuple[int, int], Grant] = {}
        self._dead_men: dict[int, int | None] = {}
        self._halted: set[int] = set()
        self._swept = 0
        self._labels: dict[Name, str] = {}
        self._labels_cancelled: dict[tuple[int, str], bytes] = {}
        """By sender and label, the greatest key of a cancel."""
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
        elif record.kind == "Quoted":
            self._quote(record.value)
        elif record.kind == "Labelled":
            self._labels[name_of(record.order)] = record.label
        elif record.kind == "Ran":
            self._ran(name_of(record.entry), record.entry.action, record.effect)

    def _ran(self, name: Name, action: Value, effect: Value) -> None:
        if order := order_of(action):
            self._order(name, action, order, effect)
        elif action.kind == "Cancel":
            self._cancel(name[0], action.order, effect)
        elif self._quoted and action.kind == "Quote":
            self._ladder(name, action.value)
        elif effect.kind != "Rejected":
            self._other(name, action, effect)
        if effect.kind == "Swept" and effect.orders != self._swept:
            self._object("matching", name, f"removed {self._swept} orders, and got {effect}")
        for pulled, resting in self._pulled:
            if name[0] not in self._cancels.entitled(pulled, resting.account):
                self._object("privacy", pulled, f"was cancelled by {name[0]}")
            if action.kind == "CancelLabelled" and self._labels.get(pulled) != action.value:
                self._object("matching", pulled, f"was cancelled by the label {action.value}")
        self._swept, self._pulled, self._quoted = 0, [], []

    def _removed(self, name: Name, size: int, cause: Value) -> None:
        if cause.kind in ("CancelAll", "Revoked", "Cancelled") and name in self._book:
            self._swept += 1
            self._pulled.append((name, self._book[name]))
        resting = self._book.pop(name, None) or self._uncleared.pop(name, None)
        if resting and cause.kind == "Replaced":
            self._replaced[cause.by] = resting
        if not (resting.size == size if resting else size == 0 and name in self._ended_early):
            self._object("matching", name, f"lost {size} lots, but was {resting}")

    def _sweep(self, record: Value) -> None:
        scope = Scope(ANY_KEY, record.sender, record.account, record.market)
        for name, resting in list(self._book.items()):
            if scope.covers(name, resting.account, resting.market):
                self._uncleared[name] = self._book.pop(name)
                self._dead_lots[resting.market, resting.side, resting.price] += resting.size
                self.killed[self._height].append(name)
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

    def _queued_s(self, name: Name, order: Value, size: int) -> tuple[float, float]:
        old = self._replaced.pop(name[1], None)
        terms = order.account, order.market, order.side.kind, order.price
        if old and (old.account, old.market, old.side, old.price) == terms and size < old.size:
            return old.queued_s
        copies = self._history.copies_of.get(name, [])
        replies = (reply for copy in copies for reply in copy.replies)
        acks = (reply.at_s for reply in replies if reply.verdict.kind in ("Ack", "Outcome"))
        return min((copy.request.at_s for copy in copies), default=-inf), min(acks, default=inf)

    def _order(self, name: Name, action: Value, order: Value, effect: Value) -> None:
        rejection, old = rejection_of(effect), predecessor_of(action)
        if old and rejection not in BEFORE_CANCEL_HALF:
            self._kill(name[0], name[0], old)
        inherited = self._filled[name[0], old] if old and is_amendment(action) else 0
        size = order.size - inherited
        pair = order.account, name[0]
        # A post-only order may have rested at any time in its block.
        is_early = order.time_in_force.kind == "PostOnly" and not rejection
        now = self._began if is_early else self._time
        allowed = self._may_trade(name[0], order.account, order.market, now)
        # The docs leave open which way a grant goes in the millisecond of its expiry.
        is_ending = pair in self._grants and self._grants[pair].expires == self._time
        if rejection == "NotAuthorised" and allowed and not is_ending:
            self._object("revocation", name, "was refused an authority that it had")
        is_judged = rejection in ("Halted", None) and size > 0
        if is_judged and bool(rejection) != (order.market in self._halted):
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
        self._filled[name] = inherited + filled
        if self._is_stopped(name, order.account, order.market, now):
            self._object("cancel_missed", name, "was placed after it was cancelled")
        label = self._labels.get(name)
        due = (
            action.value.label
            if action.kind == "PlaceLabelled"
            else self._labels.get((name[0], old or b""))
        )
        if label != due:
            self._object("matching", name, f"has the label {label}, not {due}")
        if label and name[1] < self._labels_cancelled.get((name[0], label), b""):
            self._object("cancel_missed", name, "was placed after its label was cancelled")
        kind = order.time_in_force.kind
        if (
            filled + effect.resting > max(size, 0)
            or effect.market != order.market
            or (filled and kind == "PostOnly")
            or (kind == "FillOrKill" and filled < size and not order.reduce_only)
            or (effect.resting and self._meets(order))
            or (effect.resting and kind not in ("PostOnly", "GoodTillCancelled"))
        ):
            self._object("matching", name, f"is {order}, and got {effect}")
        if effect.resting:
            self._book[name] = Resting(
                order.account,
                order.market,
                order.side.kind,
                order.price,
                effect.resting,
                self._queued_s(name, order, size),
            )

    def _meets(self, order: Value) -> bool:
        sign = 1 if order.side.kind == "Buy" else -1
        return any(
            resting.market == order.market
            and resting.side != order.side.kind
            and sign * resting.price <= sign * order.price
            for resting in self._book.values()
        )

    def _is_stopped(self, name: Name, account: int, market: int, now: int) -> bool:
        return (
            self._cancels.covers(name, account)
            or self._is_switched_off(name, now)
            or any(sweep.covers(name, account, market) for sweep in self._sweeps)
        )

    def _quote(self, record: Value) -> None:
        name, order = name_of(record.name), record.order
        if record.rejection:
            return
        if self._meets(order) or order.market in self._halted:
            self._object("matching", name, f"was quoted as {order}, across the book or in a halt")
        terms = order.account, order.market, order.side.kind, order.price, order.size
        self._book[name] = Resting(*terms, queued_s=(-inf, inf))
        self._quoted.append(name)

    def _ladder(self, name: Name, ladder: Value) -> None:
        """It placed quotes, so it needed all that an order needs."""
        allowed = self._may_trade(name[0], ladder.account, ladder.market, self._began)
        if not allowed or (ladder.account, name[0]) in self._fresh:
            self._object("revocation", name, f"quoted on account {ladder.account} with no grant")
        if self._is_stopped(name, ladder.account, ladder.market, self._began):
            self._object("cancel_missed", name, "placed quotes after it was cancelled")

    def _kill(self, canceller: int, sender: int | None, key: bytes) -> None:
        self._cancels.add(canceller, sender, key)
        for name, resting in self._book.items():
            if name[1] == key and self._cancels.covers(name, resting.account):
                self._object("cancel_missed", name, f"still rests after a cancel by {canceller}")

    def _cancel(self, canceller: int, key: bytes, effect: Value) -> None:
        if effect.kind == "Cancelled":
            others = (resting for name, resting in self._pulled if name[1] == key)
            resting = self._book.pop((canceller, key), None) or next(others, None)
            due = (resting.market, resting.size) if resting else (None, 0)
            if (effect.market, effect.size) != due:
                self._object("cancel_missed", (canceller, key), f"was {resting}, but got {effect}")
        if effect.kind == "Cancelled" or rejection_of(effect) == "OrderGone":
            self._kill(canceller, None, key)

    def _other(self, name: Name, action: Value, effect: Value) -> None:
        sender, key = name
        if effect.kind == "Opened":
            self.owners[effect.account] = (
                sender if action.kind == "AddAccount" else action.value.owner
            )
        elif action.kind == "CancelAll":
            owners = () if action.account is None else (self.owners[action.account], OPERATOR)
            whose = action.agent if sender in owners else sender
            self._sweeps.append(Scope(key, whose, action.account, action.market))
            self._expect_swept(
                "cancel_missed", Scope(ANY_KEY, whose, action.account, action.market)
            )
        elif action.kind == "CancelMany":
            for named in action.orders:
                self._kill(sender, named.sender, named.key)
        elif action.kind == "CancelLabelled":
            tag = sender, action.value
            self._labels_cancelled[tag] = max(key, self._labels_cancelled.get(tag, b""))
            for other in self._book:
                if (other[0], self._labels.get(other)) == tag:
                    self._object("cancel_missed", other, "outlived a cancel of its label")
        elif action.kind == "Revoke":
            pair = action.account, action.agent
            self._grants.pop(pair, None)
            self._revoked_by[pair] = max(key, self._revoked_by.get(pair, b""))
            self._expect_swept("revocation", Scope(ANY_KEY, action.agent, action.account, None))
        elif grant := grant_of(action):
            pair = grant.account, grant.agent
            if key < self._revoked_by.get(pair, b""):
                self._object("revocation", name, "granted what a later key had revoked")
            if pair not in self._grants:
                self._fresh.add(pair)
            self._grants[pair] = Grant(grant.markets, grant.expires)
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
                self._sweeps.append(sweep := Scope(at.to_bytes(6), sender, None, None))
                self._expect_swept("cancel_missed", sweep)
                del self._dead_men[sender]

    def _expect_swept(self, promise: str, sweep: Scope) -> None:
        for name, resting in self._book.items():
            if sweep.covers(name, resting.account, resting.market):
                self._object(promise, name, f"outlived {sweep}")

    def _fill(self, fill: Value) -> None:
        if fill.taker.order:
            self._taken[name_of(fill.taker.order)] += fill.size
        if not fill.maker.order:
            return
        name = name_of(fill.maker.order)
        self._filled[name] += fill.size
        if self._cancels.covers(name, fill.maker.account) or name in self._uncleared:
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
        """A level holds its living orders, and besides only dead ones that have no record yet.

        A dead order may leave its level before that record, but never comes back.
        """
        living, uncleared = _sizes(self._book), _sizes(self._uncleared)
        self._levels = {level: size for level, size in self._levels.items() if size}
        dead = {it: self._levels.get(it, 0) - living[it] for it in living.keys() | self._levels}
        most = {it: min(uncleared[it], self._dead_lots[it]) for it in dead}
        if wrong := {it: self._levels.get(it, 0) for it in dead if not 0 <= dead[it] <= most[it]}:
            self.findings.append(("matching", f"in block {self._height}, levels differ: {wrong}"))
        self._dead_lots = defaultdict(int, {it: max(lots, 0) for it, lots in dead.items()})


def _sizes(orders: dict[Name, Resting]) -> dict[Level, int]:
    sizes: dict[Level, int] = defaultdict(int)
    for resting in orders.values():
        sizes[resting.market, resting.side, resting.price] += resting.size
    return sizes


def cancel_missed(history: History) -> Iterator[str]:
    return Replay(history).broken("cancel_missed")


def revocation(history: History) -> Iterator[str]:
    return Replay(history).broken("revocation")


def matching(history: History) -> Iterator[str]:
    return Replay(history).broken("matching")
