"""Nothing trades just after an outage, and nothing is turned away for one that never was."""

from collections.abc import Iterator
from itertools import islice, pairwise
from math import inf

from audit.checks.actions import may_take, rejection_of
from audit.checks.excuses import Fault, faults_of
from audit.client.wire import Value
from audit.history import History, name_of, show

OUTAGE_MS, LEAST_REOPENING_MS, MOST_REOPENING_MS = 1000, 2000, 60_000
AFTER_HALT_MS = 2000
NOTICE_MS = 1500
"""How much later than a fault's note it may strike and be noticed, or its end be."""
STALL_S = 0.25


def _as_long_again(gap_ms: int) -> int:
    return min(max(gap_ms, LEAST_REOPENING_MS), MOST_REOPENING_MS)


def _first_seen_ms(history: History) -> dict[int, float]:
    seen_ms: dict[int, float] = {}
    for reply in history.sightings():
        seen_ms[reply.height] = min(reply.at_s * 1000, seen_ms.get(reply.height, inf))
    return seen_ms


def _outage_limits_ms(history: History, faults: list[Fault]) -> dict[int, float]:
    """By height: a longer gap before that block is an outage. It is 1 s, or four round trips.

    The venue logs the limit that it went by. That is believed only as far as the record bears it
    out: no round trip is longer than a block of that time takes to reach a client. Where the audit
    itself took the quorum away, only the blocks that had come before then count.
    """
    seen_ms = _first_seen_ms(history)
    times = {height: block.header.time for height, block in history.blocks.items()}
    stops = [(f.start_s * 1000, f.end_s * 1000) for f in faults if not f.leaves_a_quorum]
    limits: dict[int, float] = {}
    for height, now in times.items():
        until_ms = min((start for start, end in stops if start < now <= end + 1), default=inf)
        lately = (h for h in range(height, 0, -1) if seen_ms.get(h, 0) < until_ms)
        delays = [seen_ms.get(h, 0) - times[h] for h in islice(lately, 3)]
        limits[height] = max(OUTAGE_MS, 4 * max(delays, default=0))
    for said in _logged(history):
        limits[said.height] = min(limits[said.height], said.outage_after_ms)
    return limits


def _logged(history: History) -> Iterator[Value]:
    return (it for it in history.notes if it.kind == "held up" and it.height in history.blocks)


def _waits_s(history: History) -> list[tuple[float, float]]:
    """The spans in which no new block came, or a copy had no reply."""
    seen_ms = sorted(_first_seen_ms(history).values())
    waits = [(start / 1000, end / 1000) for start, end in pairwise(seen_ms)]
    waits += [(it.request.at_s, it.replies[0].at_s) for it in history.copies if it.replies]
    return sorted((start, end) for start, end in waits if end - start > STALL_S)


def _borne_out_ms(history: History) -> dict[int, int]:
    """By height: the outages that the venue timed, if clients waited for at least half of each."""
    outages, waits = {}, _waits_s(history)
    for said in _logged(history):
        now_s = history.blocks[said.height].header.time / 1000
        at_s, last_s = now_s - (said.blocked_ms + NOTICE_MS) / 1000, now_s + NOTICE_MS / 1000
        waited_s = 0.0
        for start, end in waits:
            waited_s += max(0, min(end, last_s) - max(start, at_s))
            at_s = max(at_s, end)
        if said.blocked_ms >= OUTAGE_MS and 2000 * waited_s >= said.blocked_ms:
            outages[said.height] = said.blocked_ms
    return outages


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
    limits_ms, timed_ms = _outage_limits_ms(history, faults), _borne_out_ms(history)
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
        if height in timed_ms:
            most = max(most, now + _as_long_again(timed_ms[height]))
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
