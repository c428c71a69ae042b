"""The service promises. They depend on time, so they mean something only on a quiet machine."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.checks.actions import (
    list_price,
    may_take,
    order_of,
    placement_of,
    quotes_of,
    rejection_of,
)
from audit.checks.excuses import faults_of, is_excused
from audit.client.keys import created_ms
from audit.history import Exchange, History, show
from audit.load.flood import FULL_CAPACITY

BUDGETS = {"Exit": 0.05, "Cancel": 0.45, "Make": 0.25, "Take": 0.25}
FIRST_VERDICT_S, AFTER_ACK_S, LONGEST_GAP_S, COLD_START_S = 2, 6, 0.25, 1


def class_of(copy: Exchange) -> str:
    action = copy.request.entry.action
    if action.kind in ("Revoke", "CancelAll", "DeadMan"):
        return "Exit"
    if action.kind in ("Cancel", "CancelMany", "CancelLabelled"):
        return "Cancel"
    if action.kind == "Quote":
        return "Make" if quotes_of(action.value) else "Cancel"
    return "Make" if order_of(action) and not may_take(action) else "Take"


def _is_refused(copy: Exchange, cause: str) -> bool:
    return bool(copy.verdict.kind == "Refused" and copy.verdict.value.kind == cause)


def _rejection(copy: Exchange) -> str | None:
    return rejection_of(copy.verdict.outcome.effect) if copy.verdict.kind == "Outcome" else None


def _is_throttled(copy: Exchange) -> bool:
    return _is_refused(copy, "Throttled") or _rejection(copy) in ("CancelsOnly", "Overloaded")


def _was_left_to_expire(history: History, copy: Exchange) -> bool:
    has_own_deadline = getattr(placement_of(copy.request.entry.action), "deadline", None)
    return (
        copy.verdict.kind == "Expired"
        or (copy.verdict.kind == "InDoubt" and copy.name not in history.ran)
        or (_rejection(copy) == "Late" and not has_own_deadline)
    )


class _Shares:
    def __init__(self, history: History) -> None:
        self._costs, self._cut = history.costs, history.cut
        self.weights: dict[int, int] = {}
        self.holders: dict[int, int] = {}
        self.changes: list[tuple[float, int]] = []
        for name, (_, record) in sorted(history.ran.items(), key=lambda item: item[1][0]):
            action, effect = record.entry.action, record.effect
            if effect.kind == "Registered" and action.kind == "MintAgent":
                self.holders[effect.sender] = name[0]
            elif effect.kind == "Registered":
                self.holders[effect.sender] = effect.sender
                self.weights[effect.sender] = action.value.weight
            elif action.kind == "Operate" and action.value.kind == "SetCapacity":
                self.changes.append((created_ms(name[1]) / 1000, action.value.per_second))
        self.copies = [
            copy
            for copy in history.copies
            if copy.name[0] in self.holders
            and copy.name[0] in copy.session.senders
            and not vars(copy.verdict).get("duplicate")
        ]
        self._sent: dict[tuple[int, str], list[float]] = defaultdict(list)
        for copy in self.copies:
            times = [copy.request.at_s] * self.cost(copy)
            self._sent[self.holders[copy.name[0]], class_of(copy)] += times

    def cost(self, copy: Exchange) -> int:
        shown = self._costs.get(copy.name) if copy.verdict.kind == "Outcome" else None
        return shown or list_price(copy.request.entry.action)

    def is_cut(self, copy: Exchange) -> bool:
        return copy.verdict.kind == "Outcome" and copy.name in self._cut

    def capacity(self, at_s: float) -> int:
        """The least in force within a second either side."""
        before = [capacity for when_s, capacity in self.changes if when_s < at_s - 1]
        near = [capacity for when_s, capacity in self.changes if abs(when_s - at_s) <= 1]
        return min([[FULL_CAPACITY, *before][-1], *near])

    def _between(self, holder: int, kind: str, start_s: float, end_s: float) -> list[float]:
        times = self._sent[holder, kind]
        return times[bisect_left(times, start_s) : bisect_right(times, end_s)]

    def is_within(self, copy: Exchange) -> bool:
        """The first test of docs/promises.md. At full capacity the audit passes the second."""
        holder, kind, at_s = self.holders[copy.name[0]], class_of(copy), copy.request.at_s
        active = sum(
            weight
            for other, weight in self.weights.items()
            if self._between(other, kind, at_s - 2, at_s + 2)
        )
        rate = self.capacity(at_s) * BUDGETS[kind] * self.weights[holder] / active
        recent = reversed(self._between(holder, kind, at_s - 1, at_s))
        counted = enumerate(recent, start=self.is_cut(copy))
        return all(n <= rate * (at_s - sent_s + 0.1) for n, sent_s in counted)


def wrongly_throttled(history: History) -> Iterator[str]:
    shares, faults = _Shares(history), faults_of(history)
    for copy in shares.copies:
        is_fresh = 0 <= copy.request.at_s - created_ms(copy.name[1]) / 1000 < 1
        expired = is_fresh and _was_left_to_expire(history, copy)
        unserved = _is_refused(copy, "Unavailable") or expired
        wrong = (
            _is_throttled(copy)
            or shares.is_cut(copy)
            or (is_fresh and _is_refused(copy, "KeyInFuture"))
            or (unserved and not is_excused(faults, copy))
        )
        misnamed = _is_refused(copy, "Throttled") and vars(copy.verdict.value)[
            "class"
        ].kind != class_of(copy)
        if misnamed or (wrong and shares.is_within(copy)):
            yield f"{show(copy.name)} at gateway {copy.session.gateway} got {copy.verdict}"


def late(history: History) -> Iterator[str]:
    shares, faults = _Shares(history), faults_of(history)
    for copy in shares.copies:
        if copy.verdict.kind == "Outcome":
            blocks = copy.verdict.outcome.height - copy.replies[-1].arrived
            if blocks > 3 and not is_excused(faults, copy) and shares.is_within(copy):
                yield f"{show(copy.name)} at gateway {copy.session.gateway} took {blocks} blocks"


def unfair(history: History) -> Iterator[str]:
    """Judges windows of 2 s that lie inside the flood, after its first 2 s."""
    shares = _Shares(history)
    throttled = [copy.request.at_s for copy in shares.copies if _is_throttled(copy)]
    for (start_s, capacity), (end_s, _) in pairwise(shares.changes):
        steady_s = min((at_s for at_s in throttled if at_s > start_s), default=end_s) + 2
        for tenth in range(int((end_s - steady_s - 2) * 10)):
            from_s = steady_s + tenth / 10
            window = [copy for copy in shares.copies if 0 <= copy.request.at_s - from_s < 2]
            admitted = [
                copy
                for copy in window
                if copy.verdict.kind == "Outcome" and not _is_throttled(copy)
            ]
            cost = sum(map(shares.cost, admitted))
            if not 0.9 <= cost / (2 * capacity) <= 1.1:
                when = f"in the 2 s from {from_s - start_s:.1f} s into the flood"
                yield f"{cost} were admitted {when}, at a capacity of {capacity}"
            yield from _split(shares, window, admitted)


def _split(shares: _Shares, window: list[Exchange], admitted: list[Exchange]) -> Iterator[str]:
    offered, got = (
        Counter(shares.holders[copy.name[0]] for copy in copies if class_of(copy) == "Cancel")
        for copies in (window, admitted)
    )
    left, weight = float(got.total()), sum(shares.weights[holder] for holder in offered)
    for holder in sorted(offered, key=lambda holder: offered[holder] / shares.weights[holder]):
        part = min(offered[holder], left * shares.weights[holder] / weight)
        if part < offered[holder] and abs(got[holder] - part) > max(5, part / 10):
            yield f"holder {holder} got {got[holder]} cancels in 2 s, and its part was {part:.0f}"
        left, weight = left - part, weight - shares.weights[holder]


def stalled(history: History) -> Iterator[str]:
    """By the blocks' own clock."""
    faults, trading_s = faults_of(history), min(history.times("trading"), default=0)
    for before, block in pairwise(history.blocks.values()):
        from_s, to_s = before.header.time / 1000, block.header.time / 1000
        near = [fault for fault in faults if fault.start_s < to_s and from_s < fault.end_s]
        if (
            to_s - from_s > LONGEST_GAP_S
            and from_s > trading_s
            and all(f.leaves_a_quorum for f in near)
        ):
            during = [f"{from_s - f.start_s:.2f} s into {f.what} {f.nodes}" for f in near]
            yield f"block {block.header.height} came after {to_s - from_s:.3f} s, from {during}"


def stalled_start(history: History) -> Iterator[str]:
    """The same gap in a cold start, from when its last process has been started."""
    for fault in faults_of(history):
        gap_s = fault.resumed_s - fault.undone_s
        if fault.what == "cold start" and gap_s > LONGEST_GAP_S:
            yield f"the first block came {gap_s:.3f} s after every process had been started"


def cold_starts(history: History) -> list[float]:
    """From the start of the first process, on the disk that it had, until the first block."""
    ends = (fault.resumed_s for fault in faults_of(history) if fault.what == "cold start")
    return [end_s - start_s for start_s, end_s in zip(history.times("powered"), ends, strict=False)]


def cold_start(history: History) -> Iterator[str]:
    return (f"a cold start took {s:.2f} s" for s in cold_starts(history) if s > COLD_START_S)


def silent(history: History) -> Iterator[str]:
    """Whatever the other nodes do, a gateway that runs keeps both deadlines of every copy."""
    pauses = [fault for fault in faults_of(history) if fault.what == "pause"]
    for copy in history.copies:
        times = [copy.request.at_s, *(reply.at_s for reply in copy.replies)]
        if copy.verdict.kind in ("Silence", "Ack") and copy.session.broken_s:
            times.append(copy.session.broken_s)
        limits = {"a first verdict": FIRST_VERDICT_S, "what follows its ack": AFTER_ACK_S}
        for (from_s, to_s), (what, most_s) in zip(pairwise(times), limits.items(), strict=False):
            if to_s - from_s > most_s and not any(fault.hits_gateway(copy) for fault in pauses):
                where = f"{show(copy.name)} at gateway {copy.session.gateway}"
                yield f"{where} waited {to_s - from_s:.1f} s for {what}"
