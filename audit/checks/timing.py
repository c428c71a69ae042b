"""When an order may run: by its own deadline, and by its arrival."""

from collections.abc import Iterator
from itertools import pairwise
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
from audit.client.keys import DEADLINE_MS, created_ms
from audit.history import Exchange, History, Name, name_of, show

TICK_MS = 2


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
