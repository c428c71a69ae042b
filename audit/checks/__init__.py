"""Each check yields one line for each violation of the promise that it is named after."""

from collections.abc import Callable, Iterator

from audit.checks import (
    chain,
    cost,
    links,
    margin,
    money,
    outages,
    past,
    quoting,
    readers,
    replay,
    replies,
    service,
    timers,
    timing,
)
from audit.history import History

Check = Callable[[History], Iterator[str]]

SAFETY: list[Check] = [
    replies.lost,
    replies.unanswered,
    replies.drained,
    replies.refused_but_executed,
    replies.executed_twice,
    replies.deadline,
    replies.guards,
    links.links,
    chain.diverged,
    chain.clock,
    chain.block_order,
    chain.recovery,
    replay.cancel_missed,
    replay.revocation,
    replay.matching,
    quoting.sweeps,
    quoting.ladders,
    quoting.chains,
    timing.order_deadline,
    timing.priority,
    outages.reopening,
    past.uncertified,
    past.forgotten,
    past.pages,
    money.money,
    money.ledger,
    money.fees,
    margin.margin,
    cost.cost,
    readers.feeds,
    readers.mirror,
    readers.own_outcomes,
    readers.privacy,
]
SERVICE: list[Check] = [
    service.wrongly_throttled,
    service.late,
    service.unfair,
    service.stalled,
    service.stalled_start,
    service.cold_start,
    service.silent,
    timers.fair_timers,
]
EXPECTED_TO_FAIL: list[Check] = [service.stalled_start]
"""Their violations are printed, and fail no run. `cold_start` bounds this one."""
