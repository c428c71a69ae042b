"""When an order may run: by its own deadline, by its arrival, and not just after an outage."""

from collections.abc import Iterator
from itertools import islice, pairwise
from math import ceil, inf
from statistics import median_low

from audit.checks.actions import (
    is_amendment,
    may_take,
    order_of,
    placement_of,
    predecessor_of,
    rejection_of,
)
from audit.checks.excuses import Fault, faults_of
from audit.client.keys import DEADLINE_MS, created_ms
from audit.history import Exchange, History, Name, name_of, show

TICK_MS = 2
OUTAGE_MS, LEAST_REOPENING_MS, MOST_REOPENING_MS = 1000, 2000, 60_000
AFTER_HALT_MS = 2000
NOTICE_MS = 1500
"""How much later than a fault's note it may strike and be noticed, or its end be."""


def order_deadline(history: History) -> Iterator[str]:
    for name, (height, record) in history.ran.items():
        action, now = record.entry.action, history.blocks[height].header.time
        own = getattr(placement_of(action), "deadline", None)
        if record.effect.kind == "Placed" and own is not None:
            # A post-only order may have run at any time since the seal before.
            ran = now if may_take(action) else history.blocks[height - 1].header.time
            if ran > own:
                yield f"{show(name)} ran in block {height}, {ran - own} ms after its own deadline"
        expires = action.value.expires if action.kind == "PlaceStop" else None
        due = min(at for at in (own, expires, created_ms(name[1]) + DEADLINE_MS) if at is not None)
        if rejection_of(record.effect) == "Late" and now < due:
            yield f"{show(name)} was called late in block {height}, {due - now} ms early"


def usual_stamps(history: History) -> dict[Name, int]:
    """Each key's first send, plus the median time from a send to a stamp."""
    sent_ms = {name: int(it[0].request.at_s * 1000) for name, it in history.copies_of.items() if it}
    delays = [it.stamp - sent_ms[name] for name, it in history.certificates() if name in sent_ms]
    usual_ms = median_low(delays or [0])
    return {name: at_ms + usual_ms for name, at_ms in sent_ms.items()}


def committed_twice(history: History) -> set[Name]:
    """A gateway may have sent one copy through two workers, and each gave it a stamp."""
    return {name_of(record) for _, record in history.records("Duplicate")}


def _copies_in_time(history: History, name: Name) -> list[Exchange]:
    """Leaves out those that came after the block of the outcome, and so gave it no stamp."""
    height, copies = history.ran[name][0], history.copies_of[name]
    late = [copy for copy in copies if copy.replies and copy.replies[0].arrived >= height]
    sealed_s = min((copy.replies[0].at_s for copy in late), default=inf)
    return [copy for copy in copies if copy not in late and copy.request.at_s <= sealed_s]


def stamps(history: History) -> dict[Name, tuple[int, int]]:
    """The least and the most that each certified order's stamp counts as."""
    known = {}
    repeated, usual = committed_twice(history), usual_stamps(history)
    for name, certified in history.certificates():
        action = history.ran[name][1].entry.action if name in history.ran else None
        before = history.blocks.get(certified.certificate.height - 1)
        if not (action and order_of(action) and before):
            continue
        least, copies = certified.stamp, _copies_in_time(history, name)
        # A stamp counts as no later than its commit, and stamps run ahead after a primary's pause.
        # Blocks do not show when the commit was, but it took longer than a stamp usually does.
        commit = usual.get(name, least)
        if len(copies) > 1 or name in repeated:
            # Any copy at that gateway may be the certified one. Each arrived before its own first
            # reply, and none before the first was sent.
            there = [copy for copy in copies if copy.session.gateway == certified.gateway]
            if there and all(copy.replies for copy in there):
                last_s = max(copy.replies[0].at_s for copy in there)
                least -= ceil((last_s - copies[0].request.at_s) * 1000)
            else:
                least -= DEADLINE_MS
        else:
            # The only commit is the certified one, which followed the seal before its block.
            commit = max(commit, before.header.time)
        known[name] = min(least, commit), max(certified.stamp, before.header.time)
    return known


def _may_keep_a_place(history: History, name: Name) -> bool:
    """A replace at the old order's price does, if it is smaller. Fills shrink an amendment."""
    action = history.ran[name][1].entry.action
    _, before = history.ran.get((name[0], predecessor_of(action) or b""), (0, None))
    new, old = order_of(action), before and order_of(before.entry.action)
    if not (new and old):
        return False
    is_same = all(vars(new)[term] == vars(old)[term] for term in ("market", "side", "price"))
    return is_same and (new.size < old.size or is_amendment(action))


def served_in_turn(history: History) -> Iterator[tuple[int, Name, Name]]:
    """Orders with known stamps that came one after the other: in a queue, or as takes."""
    known = stamps(history)
    for height, block in history.blocks.items():
        fills = (r.value for r in block.records if r.kind == "Fill")
        queued = [
            ((fill.taker.order, fill.price), name_of(fill.maker.order))
            for fill in fills
            if fill.taker.order and fill.maker.order and name_of(fill.maker.order) in known
        ]
        for (place, first), (next_place, second) in pairwise(queued):
            if place == next_place and not _may_keep_a_place(history, first):
                yield height, first, second
        takes = [
            name_of(r.entry)
            for r in block.records
            if r.kind == "Ran" and r.effect.kind == "Placed" and may_take(r.entry.action)
        ]
        for first, second in pairwise(name for name in takes if name in known):
            if not _may_keep_a_place(history, first):
                yield height, first, second


def priority(history: History) -> Iterator[str]:
    known = stamps(history)
    for height, first, second in served_in_turn(history):
        if (ahead_ms := known[first][0] - known[second][1]) > TICK_MS:
            yield f"in block {height}, {show(first)} passed {show(second)}, {ahead_ms} ms earlier"


def _as_long_again(gap_ms: int) -> int:
    return min(max(gap_ms, LEAST_REOPENING_MS), MOST_REOPENING_MS)


def _outage_limits_ms(history: History, faults: list[Fault]) -> dict[int, float]:
    """By height: a longer gap before that block is an outage. It is 1 s, or four round trips.

    No round trip is longer than a block of that time takes to reach a client. Where the audit
    itself took the quorum away, only the blocks that had come before then count.
    """
    seen_ms: dict[int, float] = {}
    for _, reply in history.updates("Block"):
        seen_ms[reply.height] = min(reply.at_s * 1000, seen_ms.get(reply.height, inf))
    times = {height: block.header.time for height, block in history.blocks.items()}
    stops = [(f.start_s * 1000, f.end_s * 1000) for f in faults if not f.leaves_a_quorum]
    limits: dict[int, float] = {}
    for height, now in times.items():
        until_ms = min((start for start, end in stops if start < now <= end + 1), default=inf)
        lately = (h for h in range(height, 0, -1) if seen_ms.get(h, 0) < until_ms)
        delays = [seen_ms.get(h, 0) - times[h] for h in islice(lately, 3)]
        limits[height] = max(OUTAGE_MS, 4 * max(delays, default=0))
    return limits


def _renewed(faults: list[Fault], now: int, limit_ms: float) -> tuple[int, int]:
    """The least and the most time until which a fault under way keeps the venue reopening."""
    least = most = 0
    for fault in faults:
        lasted_ms = now - int(fault.start_s * 1000)
        is_known = lasted_ms > limit_ms + NOTICE_MS and now < fault.undone_s * 1000
        if fault.stops_a_shard and is_known:
            least = now + _as_long_again(lasted_ms - NOTICE_MS)
        is_open = lasted_ms >= 0 and now < fault.recovered_s * 1000 + NOTICE_MS
        if is_open and not fault.leaves_a_quorum:
            most = max(most, now + _as_long_again(lasted_ms + OUTAGE_MS))
    return least, most


def reopening(history: History) -> Iterator[str]:
    faults, cold_starts = faults_of(history), history.times("powered")
    until = may_until = 0
    limits_ms = _outage_limits_ms(history, faults)
    resumed: dict[int, int] = {}
    halted: set[int] = set()
    for before, block in pairwise(history.blocks.values()):
        height, now = block.header.height, block.header.time
        if (gap_ms := now - before.header.time) > OUTAGE_MS:
            may_until = max(may_until, now + _as_long_again(gap_ms))
        if gap_ms > limits_ms[height]:
            until = max(until, now + _as_long_again(gap_ms))
        if any(before.header.time < at_s * 1000 <= now for at_s in cold_starts):
            until = max(until, now + LEAST_REOPENING_MS)
        least, most = _renewed(faults, now, limits_ms[height])
        until = max(until, least)
        may_until = max(may_until, until, most)
        for record in block.records:
            if record.kind == "Fill":
                fill = record.value
                if now < until:
                    yield f"block {height} has a fill, {until - now} ms before the reopening ends"
                # The resume ran no earlier than the seal before its block.
                is_early = now < resumed.get(fill.market, 0) + AFTER_HALT_MS
                if not fill.taker.order and (is_early or fill.market in halted):
                    yield f"block {height} liquidates in market {fill.market} in or after a halt"
            elif record.kind == "Ran" and rejection_of(record.effect) == "Reopening":
                if now >= may_until or not may_take(record.entry.action):
                    yield f"in block {height}, {show(name_of(record.entry))} got Reopening"
            elif record.kind == "Ran" and record.entry.action.kind == "Operate":
                operation = record.entry.action.value
                if record.effect.kind == "Rejected":
                    continue
                if operation.kind == "Control" and operation.value.kind == "Reopen":
                    until = now + operation.value.in_ms
                    # The seal comes after the operator's message.
                    may_until = max(until, most)
                elif operation.kind == "Halt":
                    halted.add(operation.market)
                elif operation.kind == "Resume" and operation.market in halted:
                    halted.remove(operation.market)
                    resumed[operation.market] = before.header.time
