"""Shows that the checks can fail: each plant spoils a real history, and its check must object.

A plant that finds nothing to spoil fails too, since the run then proved nothing about it.
"""

import os
from collections.abc import Callable, Iterator
from random import Random

from audit.checks import Check, chain, money, readers, replay, replies, service, timers
from audit.client.keys import DEADLINE_MS, OPERATOR, created_ms, new_key
from audit.client.wire import Value, variant
from audit.history import Exchange, History, name_of

Plant = Callable[[History], None]
_PLANTS: list[tuple[Check, Plant]] = []


def _breaks(check: Check) -> Callable[[Plant], None]:
    return lambda plant: _PLANTS.append((check, plant))


def _served(history: History) -> Exchange:
    """An order that ran from its only copy, on a connection that lasted."""
    return next(
        copy
        for copy in reversed(history.copies)
        if copy.verdict.kind == "Outcome"
        and copy.verdict.outcome.effect.kind == "Placed"
        and len(history.copies_of[copy.name]) == 1
        and not copy.session.broken
    )


def _ran(history: History, effect: str) -> tuple[int, Value]:
    return next((h, r) for h, r in history.records("Ran") if r.effect.kind == effect)


def _insert(history: History, height: int, sender: int, action: Value, effect: Value) -> None:
    entry = Value(sender=sender, key=b"\xfe" * 16, action=action)
    history.blocks[height].records.insert(0, variant("Ran", entry=entry, effect=effect))


def _first_fill(history: History) -> tuple[int, Value]:
    return next((h, r.value) for h, r in history.records("Fill") if r.value.maker.order)


@_breaks(replies.lost)
def an_acknowledged_key_is_in_no_block(history: History) -> None:
    copy = _served(history)
    copy.replies = [Value(verdict=variant("Ack"))]
    del history.ran[copy.name]


@_breaks(replies.lost)
def an_outcome_changes(history: History) -> None:
    _served(history).verdict.outcome.height += 1


@_breaks(replies.unanswered)
def a_copy_gets_silence(history: History) -> None:
    _served(history).replies.clear()


@_breaks(replies.refused_but_executed)
def a_refused_copy_runs(history: History) -> None:
    _served(history).replies[-1].verdict = variant("Refused", variant("Unavailable"))


@_breaks(replies.refused_but_executed)
def a_look_up_denies_a_key_that_ran(history: History) -> None:
    next(fate for _, _, fate in history.fates() if fate.kind == "Ran").kind = "NeverRan"


@_breaks(replies.executed_twice)
def a_key_runs_again(history: History) -> None:
    history.blocks[len(history.blocks)].records.append(_ran(history, "Placed")[1])


@_breaks(replies.executed_twice)
def other_content_gets_the_outcome(history: History) -> None:
    _served(history).request.entry.action.kind = "Other"


@_breaks(replies.deadline)
def a_key_runs_after_its_deadline(history: History) -> None:
    history.blocks[_ran(history, "Placed")[0] - 1].header.time += 2 * DEADLINE_MS


@_breaks(replies.guards)
def a_relayed_login_is_accepted(history: History) -> None:
    next(note for note in history.notes if note.kind == "probe").got = "LoggedIn"


@_breaks(chain.clock)
def the_clock_leaps_an_hour(history: History) -> None:
    next(history.updates("Block"))[1].update.block.header.time += 3_600_000


@_breaks(chain.diverged)
def a_replica_has_another_state(history: History) -> None:
    block = next(history.updates("Block"))[1].update.block
    block.header = Value(**vars(block.header) | {"state": bytes(32)})


@_breaks(chain.diverged)
def a_body_differs(history: History) -> None:
    next(history.updates("Block"))[1].update.block.body += b"\0"


@_breaks(chain.block_order)
def a_cancel_follows_a_fill(history: History) -> None:
    history.blocks[_first_fill(history)[0]].records.append(_ran(history, "Cancelled")[1])


@_breaks(chain.recovery)
def a_block_is_gone(history: History) -> None:
    history.blocks.popitem()


@_breaks(replay.cancel_missed)
def an_order_outruns_its_cancel(history: History) -> None:
    sender, key = name_of(_ran(history, "Placed")[1].entry)
    _insert(
        history, 1, sender, variant("Cancel", order=key), variant("Cancelled", market=None, size=0)
    )


@_breaks(replay.cancel_missed)
def an_order_outruns_a_cancel_all(history: History) -> None:
    sweep = variant("CancelAll", account=None, market=None, agent=None)
    _insert(history, 1, _ran(history, "Placed")[1].entry.sender, sweep, variant("Swept", orders=0))


@_breaks(replay.revocation)
def an_agent_trades_after_its_revocation(history: History) -> None:
    owners = replay.Replay(history).owners
    height, record = next(
        (height, record)
        for height, record in history.records("Ran")
        if record.effect.kind == "Placed" and owners[record.account] != record.entry.sender
    )
    revoke = variant("Revoke", account=record.account, agent=record.entry.sender)
    _insert(history, height, owners[record.account], revoke, variant("Swept", orders=0))


@_breaks(replay.matching)
def a_fill_is_off_its_price(history: History) -> None:
    _first_fill(history)[1].price += 1


@_breaks(replay.matching)
def an_outcome_names_another_market(history: History) -> None:
    _ran(history, "Placed")[1].effect.market += 1


@_breaks(replay.matching)
def a_halted_market_takes_an_order(history: History) -> None:
    height, record = _ran(history, "Placed")
    halt = variant("Operate", variant("Halt", market=record.effect.market))
    _insert(history, height, OPERATOR, halt, variant("Done"))
    # It goes just before the order, or a real resume in the same block would undo it.
    records = history.blocks[height].records
    planted = records.pop(0)
    records.insert(records.index(record), planted)


@_breaks(replay.cancel_missed)
def an_order_outlives_a_dead_man_switch(history: History) -> None:
    height, record = next(
        (h, r) for h, r in history.records("Ran") if vars(r.effect).get("resting")
    )
    at = history.blocks[height].header.time - 1
    record.entry.key = bytes(16)
    _insert(history, height, record.entry.sender, variant("DeadMan", at=at), variant("Done"))
    # It goes last, or a real setting in the same block would move the switch.
    records = history.blocks[height].records
    records.append(records.pop(0))


@_breaks(replay.cancel_missed)
def an_order_fills_while_its_switch_waits(history: History) -> None:
    height, fill = next(
        (height, record.value)
        for height, record in history.records("Fill")
        if record.value.maker.order
        and created_ms(record.value.maker.order.key) < history.blocks[height].header.time - 1
    )
    sender, at = fill.maker.order.sender, history.blocks[height].header.time - 1
    # The switch is due only for that one fill, so nothing but the fill can be objected to.
    records = history.blocks[height].records
    index = next(i for i, r in enumerate(records) if r.kind == "Fill" and r.value is fill)
    for offset, time in ((1, None), (0, at)):
        entry = Value(sender=sender, key=new_key(), action=variant("DeadMan", at=time))
        records.insert(index + offset, variant("Ran", entry=entry, effect=variant("Done")))


@_breaks(replay.revocation)
def a_grant_outlasts_its_expiry(history: History) -> None:
    for _, record in history.records("Ran"):
        if record.entry.action.kind == "Grant":
            record.entry.action.expires = 0


@_breaks(money.money)
def a_change_of_balance_is_misreported(history: History) -> None:
    next(history.records("Balance"))[1].value.amount += 1


@_breaks(money.fees)
def a_fee_is_rounded_down(history: History) -> None:
    _first_fill(history)[1].maker.fee -= 1


@_breaks(readers.mirror)
def a_snapshot_has_a_level_too_many(history: History) -> None:
    next(history.updates("BookSnapshot"))[1].update.value.bids.append((1, 1))


@_breaks(money.money)
def a_millionth_appears(history: History) -> None:
    next(history.answers("Audit"))[1].insurance += 1


@_breaks(money.money)
def a_fee_is_not_charged(history: History) -> None:
    _first_fill(history)[1].taker.fee += 1


@_breaks(readers.feeds)
def a_feed_skips_a_block(history: History) -> None:
    feed, reply = next(
        (feed, reply)
        for feed, reply in history.updates("Levels")
        if reply.update.value and reply in feed.replies[1:-1]
    )
    feed.replies.remove(reply)


@_breaks(readers.feeds)
def a_feed_names_the_other_party(history: History) -> None:
    records = (r for _, reply in history.updates("Account") for r in reply.update.value)
    fill = next(record.value for record in records if record.kind == "Fill")
    fill.maker.account = fill.taker.account = 0


@_breaks(readers.privacy)
def a_trader_reads_the_audit(history: History) -> None:
    next(history.answers("Audit"))[0].request.asker = OPERATOR + 2


@_breaks(readers.privacy)
def a_feed_goes_to_another_owner(history: History) -> None:
    owners = replay.Replay(history).owners
    feed = next(f for f, _ in history.updates("Account") if f.request.asker == owners[0])
    feed.request.asker = owners[1]


@_breaks(service.wrongly_throttled)
def a_quiet_sender_is_throttled(history: History) -> None:
    copy = _served(history)
    throttle = variant("Throttled", **{"class": variant(service.class_of(copy))})
    copy.replies[-1].verdict = variant("Refused", throttle)


@_breaks(service.late)
def a_message_takes_four_blocks(history: History) -> None:
    history.notes.clear()
    copy = _served(history)
    copy.replies[-1].arrived = copy.verdict.outcome.height - 4


@_breaks(service.unfair)
def a_flood_is_admitted_at_random(history: History) -> None:
    random = Random(0)
    for copy in history.copies:
        if copy.request.entry.action.kind == "Cancel" and copy.replies:
            throttle = variant("Refused", variant("Throttled"))
            copy.replies[-1].verdict = random.choice([throttle, variant("Outcome")])


@_breaks(service.stalled)
def blocks_stop_for_a_second(history: History) -> None:
    history.blocks[len(history.blocks)].header.time += 1000


@_breaks(service.silent)
def a_gateway_says_nothing_for_long(history: History) -> None:
    history.notes.clear()
    _served(history).request.at_s -= service.FIRST_VERDICT_S


@_breaks(service.silent)
def nothing_follows_an_ack_for_long(history: History) -> None:
    history.notes.clear()
    copy = next(copy for copy in history.copies if len(copy.replies) == 2)
    copy.replies[1].at_s += service.AFTER_ACK_S + 0.001


@_breaks(service.silent)
def a_gateway_says_nothing_and_then_hangs_up(history: History) -> None:
    history.notes.clear()
    copy = _served(history)
    copy.replies.clear()
    copy.session.broken_s = copy.request.at_s + service.FIRST_VERDICT_S + 0.001


@_breaks(timers.fair_timers)
def a_switch_waits_for_all_of_a_hoarders(history: History) -> None:
    fired = [(h, r) for h, r in history.records("Removed") if r.cause.kind == "DeadMan"]
    newest = max(record.account for _, record in fired)
    for height, record in fired:
        if record.account == newest:
            history.blocks[height].records.remove(record)
            history.blocks[len(history.blocks)].records.append(record)


def missed(history: History, found: dict[Check, list[str]]) -> Iterator[str]:
    """The plants that their checks let through. Each spoils a forked copy of the history."""
    for check, plant in _PLANTS:
        if check not in found:
            continue
        if (child := os.fork()) == 0:
            caught = False
            try:
                before = set(found[check])
                plant(history)
                caught = any(how not in before for how in check(history))
            finally:
                os._exit(0 if caught else 1)
        if os.waitpid(child, 0)[1] != 0:
            yield plant.__name__.replace("_", " ")
