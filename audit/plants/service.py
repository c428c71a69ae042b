"""Plants against the service promises."""

from random import Random

from audit.checks import (
    service,
    timers,
)
from audit.checks.excuses import faults_of
from audit.client.wire import variant
from audit.history import History
from audit.plants.tools import breaks, served


@breaks(service.wrongly_throttled)
def a_quiet_sender_is_throttled(history: History) -> None:
    copy = served(history)
    throttle = variant("Throttled", **{"class": variant(service.class_of(copy))})
    copy.replies[-1].verdict = variant("Refused", throttle)


@breaks(service.wrongly_throttled)
def a_quiet_senders_order_is_rejected_for_load(history: History) -> None:
    served(history).verdict.outcome.effect = variant("Rejected", variant("Overloaded"))


@breaks(service.wrongly_throttled)
def a_copy_is_left_in_doubt_until_it_expires(history: History) -> None:
    history.notes.clear()
    copy = served(history)
    copy.replies[-1].verdict = variant("InDoubt")
    del history.ran[copy.name]


def _delay_a_cold_start(history: History, delay_ms: int) -> None:
    fault = next(fault for fault in faults_of(history) if fault.what == "cold start")
    for block in history.blocks.values():
        block.header.time += delay_ms * (block.header.time >= fault.undone_s * 1000)


@breaks(service.stalled_start)
def a_cold_start_takes_longer_than_a_gap(history: History) -> None:
    _delay_a_cold_start(history, 251)


@breaks(service.cold_start)
def a_cold_start_takes_over_a_second(history: History) -> None:
    _delay_a_cold_start(history, 1001)


@breaks(service.late)
def a_message_takes_four_blocks(history: History) -> None:
    history.notes.clear()
    copy = served(history)
    copy.replies[-1].arrived = copy.verdict.outcome.height - 4


@breaks(service.unfair)
def a_flood_is_admitted_at_random(history: History) -> None:
    random, admitted = Random(0), served(history).verdict
    for copy in history.copies:
        if copy.request.entry.action.kind == "Cancel" and copy.replies:
            throttle = variant("Refused", variant("Throttled"))
            copy.replies[-1].verdict = random.choice([throttle, admitted])


@breaks(service.stalled)
def blocks_stop_for_a_second(history: History) -> None:
    history.blocks[len(history.blocks)].header.time += 1000


@breaks(service.silent)
def a_gateway_says_nothing_for_long(history: History) -> None:
    history.notes.clear()
    served(history).request.at_s -= service.FIRST_VERDICT_S


@breaks(service.silent)
def nothing_follows_an_ack_for_long(history: History) -> None:
    history.notes.clear()
    copy = next(copy for copy in history.copies if len(copy.replies) == 2)
    copy.replies[1].at_s += service.AFTER_ACK_S + 0.001


@breaks(service.silent)
def a_gateway_says_nothing_and_then_hangs_up(history: History) -> None:
    history.notes.clear()
    copy = served(history)
    copy.replies.clear()
    copy.session.broken_s = copy.request.at_s + service.FIRST_VERDICT_S + 0.001


@breaks(timers.fair_timers)
def a_switch_waits_for_all_of_a_hoarders(history: History) -> None:
    fired = [(h, r) for h, r in history.records("Removed") if r.cause.kind == "DeadMan"]
    newest = max(record.account for _, record in fired)
    for height, record in fired:
        if record.account == newest:
            history.blocks[height].records.remove(record)
            history.blocks[len(history.blocks)].records.append(record)
