"""Plants in what orders and cancels did."""

from audit.checks import (
    outages,
    quoting,
    replay,
    timing,
)
from audit.checks.actions import may_take, order_of
from audit.client.keys import OPERATOR, created_ms, new_key
from audit.client.wire import Value, variant
from audit.history import Block, History, Name, name_of
from audit.plants.tools import breaks, first_fill, first_ran, insert

REOPENING = variant("Rejected", variant("Reopening"))


@breaks(replay.cancel_missed)
def an_order_outruns_its_cancel(history: History) -> None:
    sender, key = name_of(first_ran(history, "Placed")[1].entry)
    insert(
        history, 1, sender, variant("Cancel", order=key), variant("Cancelled", market=None, size=0)
    )


@breaks(replay.cancel_missed)
def an_order_outruns_a_cancel_all(history: History) -> None:
    sweep = variant("CancelAll", account=None, market=None, agent=None)
    insert(
        history, 1, first_ran(history, "Placed")[1].entry.sender, sweep, variant("Swept", orders=0)
    )


@breaks(replay.revocation)
def an_agent_trades_after_its_revocation(history: History) -> None:
    owners = replay.Replay(history).owners
    height, record = next(
        (height, record)
        for height, record in history.records("Ran")
        if record.effect.kind == "Placed" and owners[record.account] != record.entry.sender
    )
    revoke = variant("Revoke", account=record.account, agent=record.entry.sender)
    insert(history, height, owners[record.account], revoke, variant("Swept", orders=0))


@breaks(replay.matching)
def a_fill_is_off_its_price(history: History) -> None:
    first_fill(history)[1].price += 1


@breaks(replay.matching)
def an_outcome_names_another_market(history: History) -> None:
    first_ran(history, "Placed")[1].effect.market += 1


@breaks(replay.matching)
def a_halted_market_takes_an_order(history: History) -> None:
    height, record = first_ran(history, "Placed")
    halt = variant("Operate", variant("Halt", market=record.effect.market))
    insert(history, height, OPERATOR, halt, variant("Done"))
    # It goes just before the order, or a real resume in the same block would undo it.
    records = history.blocks[height].records
    planted = records.pop(0)
    records.insert(records.index(record), planted)


@breaks(replay.cancel_missed)
def an_order_outlives_a_dead_man_switch(history: History) -> None:
    height, record = next(
        (h, r) for h, r in history.records("Ran") if vars(r.effect).get("resting")
    )
    at = history.blocks[height].header.time - 1
    record.entry.key = bytes(16)
    insert(history, height, record.entry.sender, variant("DeadMan", at=at), variant("Done"))
    # It goes last, or a real setting in the same block would move the switch.
    records = history.blocks[height].records
    records.append(records.pop(0))


@breaks(replay.cancel_missed)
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


@breaks(replay.revocation)
def a_grant_outlasts_its_expiry(history: History) -> None:
    for _, record in history.records("Ran"):
        if record.entry.action.kind == "Grant":
            record.entry.action.expires = 0


@breaks(replay.cancel_missed)
def an_agents_order_outruns_its_owners_cancel(history: History) -> None:
    owners = replay.Replay(history).owners
    height, record = next(
        (height, record)
        for height, record in history.records("Ran")
        if record.effect.kind == "Placed" and owners[record.account] != record.entry.sender
    )
    cancel, effect = variant("Cancel", order=record.entry.key), variant("OrderGone")
    insert(history, height, owners[record.account], cancel, variant("Rejected", effect))


@breaks(replay.cancel_missed)
def a_cancel_all_leaves_an_order_with_a_greater_key(history: History) -> None:
    height, record = next(
        (h, r) for h, r in history.records("Ran") if vars(r.effect).get("resting")
    )
    sweep = variant("CancelAll", account=None, market=None, agent=None)
    entry = Value(sender=record.entry.sender, key=bytes(16), action=sweep)
    records = history.blocks[height].records
    records.insert(records.index(record) + 1, variant("Ran", entry=entry, effect=variant("Done")))


@breaks(replay.cancel_missed)
def a_cancel_of_many_misses_one(history: History) -> None:
    height, record = first_ran(history, "Placed")
    cancel = variant("CancelMany", orders=[record.entry])
    insert(history, height, OPERATOR, cancel, variant("Swept", orders=0))


@breaks(replay.matching)
def an_amendment_forgets_what_was_filled(history: History) -> None:
    # The order that it amends must have traded before it, and have no label to be missed as well.
    labelled = {name_of(record.order) for _, record in history.records("Labelled")}
    first_fills: dict[int, tuple[int, bytes]] = {}
    for height, fill in history.records("Fill"):
        if fill.value.maker.order and name_of(fill.value.maker.order) not in labelled:
            sender, key = name_of(fill.value.maker.order)
            first_fills.setdefault(sender, (height, key))
    record = next(
        record
        for height, record in reversed(list(history.records("Ran")))
        if first_fills.get(record.entry.sender, (height,))[0] < height
        and record.entry.action.kind == "Place"
        and vars(record.effect).get("resting") == record.entry.action.value.size
    )
    _, key = first_fills[record.entry.sender]
    placement = Value(order=record.entry.action.value, after=variant("Amend", key), deadline=None)
    record.entry.action = variant("PlaceWith", placement)


def _withhold_a_removal(history: History) -> Value:
    """Drops the `Removed` record of a dead order that is no quote, and gives that record."""
    killed = {name for names in replay.Replay(history).killed.values() for name in names}
    height, record = next(
        (h, r)
        for h, r in history.records("Removed")
        if name_of(r.order) in killed and name_of(r.order) in history.ran
    )
    records = history.blocks[height].records
    records[:] = [it for it in records if it is not record]
    return record


@breaks(quoting.sweeps)
def a_dead_order_is_never_cleared(history: History) -> None:
    _withhold_a_removal(history)


@breaks(replay.matching)
def a_dead_order_comes_back_to_its_level(history: History) -> None:
    # With its record withheld, it looks like one that another order has passed.
    removed = _withhold_a_removal(history)
    placed = next(
        r for _, r in history.records("Ran") if name_of(r.entry) == name_of(removed.order)
    )
    order = order_of(placed.entry.action)
    assert order
    *_, level = (
        it
        for _, it in history.records("Level")
        if (it.market, it.side.kind, it.price) == (order.market, order.side.kind, order.price)
    )
    raised = Value(**vars(level) | {"size": level.size + removed.size})
    history.blocks[len(history.blocks)].records.append(raised)


@breaks(quoting.sweeps)
def a_sweep_is_never_closed(history: History) -> None:
    height, record = next((h, r) for h, r in history.records("Sweep") if not r.value.pending)
    history.blocks[height].records.remove(record)


@breaks(quoting.ladders)
def a_ladder_leaves_a_quote_unreported(history: History) -> None:
    next(r for _, r in history.records("Ran") if vars(r.effect).get("bids")).effect.bids = 0


@breaks(quoting.ladders)
def an_old_ladder_undoes_a_new_one(history: History) -> None:
    height, record = first_ran(history, "Quoted")
    entry = Value(**vars(record.entry) | {"key": bytes(16)})
    records = history.blocks[height].records
    records.insert(records.index(record) + 1, variant("Ran", entry=entry, effect=record.effect))


@breaks(quoting.chains)
def two_orders_of_a_chain_rest(history: History) -> None:
    for block in history.blocks.values():
        block.records[:] = [
            r for r in block.records if r.kind != "Removed" or r.cause.kind != "Replaced"
        ]


@breaks(timing.order_deadline)
def an_order_runs_after_its_own_deadline(history: History) -> None:
    entry = first_ran(history, "Placed")[1].entry
    entry.action = variant("PlaceWith", Value(order=order_of(entry.action), after=None, deadline=1))


@breaks(timing.order_deadline)
def an_order_is_called_late_too_soon(history: History) -> None:
    record = first_ran(history, "Placed")[1]
    record.entry.key, record.effect = new_key(), variant("Rejected", variant("Late"))
    del history.ran


def _stamp_after(history: History, first: Name, second: Name) -> None:
    known = timing.stamps(history)
    least = min(known[first][0], timing.usual_stamps(history).get(first, known[first][0]))
    ahead_ms = known[second][1] - least + 2 * timing.TICK_MS + 1
    dict(history.certificates())[first].stamp += ahead_ms
    for copy in history.copies_of[first]:
        for event in (copy.request, *copy.replies):
            event.at_s += ahead_ms / 1000


@breaks(timing.priority)
def a_later_arrival_is_served_first(history: History) -> None:
    _, first, second = next(timing.served_in_turn(history))
    _stamp_after(history, first, second)


@breaks(timing.priority)
def a_later_arrival_that_was_sent_twice_is_served_first(history: History) -> None:
    turns = timing.served_in_turn(history)
    _, first, second = next(turn for turn in turns if len(history.copies_of[turn[1]]) > 1)
    _stamp_after(history, first, second)


@breaks(timing.priority)
def an_order_that_was_held_up_is_served_by_when_it_was_sent(history: History) -> None:
    repeated = timing.committed_twice(history)
    first, second = next(
        (first, second)
        for _, first, second in timing.served_in_turn(history)
        if len(history.copies_of[first]) == 1 and first not in repeated
    )
    passed_ms = timing.stamps(history)[second][1] + timing.TICK_MS
    seal = next(block.header for block in history.blocks.values() if block.header.time > passed_ms)
    certified = dict(history.certificates())[first]
    certified.stamp, certified.certificate.height = seal.time, seal.height + 1


def _log(history: History, height: int, blocked_ms: int, outage_after_ms: int) -> None:
    history.notes[:] = [it for it in history.notes if it.kind != "held up" or it.height != height]
    said = {"height": height, "blocked_ms": blocked_ms, "outage_after_ms": outage_after_ms}
    history.notes.append(variant("held up", **said))


def _fill_after_a_gap(history: History, outage_after_ms: int) -> None:
    height = next(
        height
        for height, _ in history.records("Fill")
        if not any(
            r.entry.sender == OPERATOR for r in history.blocks[height].records if r.kind == "Ran"
        )
    )
    history.blocks[height - 1].header.time -= outages.OUTAGE_MS + 1
    _log(history, height, 0, outage_after_ms)


def _delay_blocks(history: History, delay_s: float) -> None:
    for _, reply in history.updates("Block"):
        reply.at_s = reply.update.block.header.time / 1000 + delay_s


@breaks(outages.reopening)
def a_take_fills_just_after_an_outage_while_the_client_is_slow(history: History) -> None:
    _fill_after_a_gap(history, outages.OUTAGE_MS)
    _delay_blocks(history, 3)


@breaks(outages.reopening)
def an_idle_venue_calls_an_outage_slowness(history: History) -> None:
    _fill_after_a_gap(history, 60_000)
    _delay_blocks(history, 0)


def _late_fill(history: History) -> float:
    """The time of the last fill, in a block with no word of the operator's."""
    return max(
        float(block.header.time) / 1000
        for block in history.blocks.values()
        if any(r.kind == "Fill" for r in block.records)
        and not any(r.kind == "Ran" and r.entry.sender == OPERATOR for r in block.records)
    )


@breaks(outages.reopening)
def a_take_fills_just_after_a_cold_start_that_left_no_gap(history: History) -> None:
    history.notes.append(variant("powered", at_s=_late_fill(history) - 0.0005))


@breaks(outages.reopening)
def a_take_fills_while_a_shard_has_three_workers(history: History) -> None:
    at_s, nodes = _late_fill(history), [f"worker-{replica}-0" for replica in range(4)]
    history.notes[:0] = [
        variant("fault", at_s=at_s - 3, what="pause", nodes=nodes),
        variant("undone", at_s=at_s + 1),
        variant("recovered", at_s=at_s + 1),
    ]
    _delay_blocks(history, 0)


def _reject_a_take(history: History) -> int:
    """In the second block, which comes before any fault."""
    take = next(r.entry for _, r in history.records("Ran") if may_take(r.entry.action))
    history.blocks[1].header.time = history.blocks[2].header.time
    history.blocks[2].records.append(variant("Ran", entry=take, effect=REOPENING))
    return 2


@breaks(outages.reopening)
def a_reopening_has_no_outage(history: History) -> None:
    _log(history, _reject_a_take(history), 0, outages.OUTAGE_MS)


@breaks(outages.reopening)
def the_venue_times_an_outage_that_no_client_felt(history: History) -> None:
    _log(history, _reject_a_take(history), 10_000, outages.OUTAGE_MS)


@breaks(outages.reopening)
def a_reopening_outlasts_its_time(history: History) -> None:
    take = next(r.entry for _, r in history.records("Ran") if may_take(r.entry.action))
    *_, last = history.blocks.values()
    # An hour after the run, where no fault excuses anything, the longest reopening begins and ends.
    now = last.header.time + 3_600_000
    for time in range(now, now + outages.MOST_REOPENING_MS + 1, outages.OUTAGE_MS):
        last = Block(Value(height=last.header.height + 1, time=time), [])
        history.blocks[last.header.height] = last
    last.records.append(variant("Ran", entry=take, effect=REOPENING))


@breaks(outages.reopening)
def an_account_is_liquidated_as_a_halt_ends(history: History) -> None:
    height, fill = first_fill(history)
    fill.taker.order = None
    for kind in ("Resume", "Halt"):
        action = variant("Operate", variant(kind, market=fill.market))
        insert(history, height, OPERATOR, action, variant("Done"))
