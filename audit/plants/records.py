"""Plants in money, feeds and the past."""

from audit.checks import (
    money,
    past,
    readers,
    replay,
)
from audit.client.keys import OPERATOR
from audit.client.wire import Value, variant
from audit.history import History
from audit.plants.tools import breaks, first_fill


@breaks(money.money)
def a_change_of_balance_is_misreported(history: History) -> None:
    next(history.records("Balance"))[1].value.amount += 1


@breaks(money.fees)
def a_fee_is_rounded_down(history: History) -> None:
    first_fill(history)[1].maker.fee -= 1


@breaks(money.fees)
def a_forced_fill_moves_money_between_its_sides(history: History) -> None:
    fill = first_fill(history)[1]
    fill.maker.order = fill.taker.order = None
    fill.maker.fee, fill.taker.fee = 1, -1


def _one_tick(history: History, fill: Value) -> int:
    """What a tick is worth on all of the fill's lots."""
    listings = (it for _, it in history.records("Ran") if it.effect.kind == "Listed")
    spec = next(it.entry.action.value.value for it in listings if it.effect.market == fill.market)
    return int(fill.size * spec.tick_micros * spec.lot_micros // 10**6)


def _deleverage_after_funding(history: History, height: int, fill: Value, rate_height: int) -> None:
    """Makes the fill pay what a rate of a millionth at its own price would leave between ticks."""
    records = history.blocks[height].records
    place = next(at for at, it in enumerate(records) if it.kind == "Fill" and it.value is fill)
    records[place + 1].value.cause.its_kind = variant("Deleveraging")
    value = fill.price * _one_tick(history, fill)
    fill.maker.order = fill.taker.order = None
    fill.maker.fee, fill.taker.fee = value // 10**6, -(value // 10**6)
    rate_ppb = 1_000 if fill.taker_side.kind == "Sell" else -1_000
    rate = variant("FundingRate", market=fill.market, price=fill.price, rate_ppb=rate_ppb)
    history.blocks[rate_height].records.insert(0, rate)


@breaks(money.fees)
def deleveraging_pays_funding_that_was_settled_long_ago(history: History) -> None:
    first_height, first = first_fill(history)
    fills = [(h, r.value) for h, r in history.records("Fill") if r.value.market == first.market]
    _deleverage_after_funding(history, *fills[1], first_height)


@breaks(money.fees)
def deleveraging_pays_funding_on_a_price_that_never_was(history: History) -> None:
    height, fill = first_fill(history)
    _deleverage_after_funding(history, height, fill, height)
    fill.price *= 100


@breaks(money.fees)
def deleveraging_gives_back_a_whole_tick(history: History) -> None:
    height, fill = first_fill(history)
    _deleverage_after_funding(history, height, fill, height)
    fill.maker.fee, fill.taker.fee = -_one_tick(history, fill), _one_tick(history, fill)


@breaks(readers.mirror)
def a_snapshot_has_a_level_too_many(history: History) -> None:
    next(history.updates("BookSnapshot"))[1].update.value.bids.append((1, 1))


@breaks(money.money)
def a_millionth_appears(history: History) -> None:
    next(history.answers("Audit"))[1].insurance += 1


@breaks(money.money)
def a_fee_is_not_charged(history: History) -> None:
    first_fill(history)[1].taker.fee += 1


@breaks(readers.feeds)
def a_feed_skips_a_block(history: History) -> None:
    feed, reply = next(
        (feed, reply)
        for feed, reply in history.updates("Levels")
        if reply.update.value and reply in feed.replies[1:-1]
    )
    feed.replies.remove(reply)


@breaks(readers.feeds)
def a_feed_names_the_other_party(history: History) -> None:
    records = (r for _, reply in history.updates("Account") for r in reply.update.value)
    fill = next(record.value for record in records if record.kind == "Fill")
    fill.maker.account = fill.taker.account = 0


@breaks(readers.privacy)
def a_trader_reads_the_audit(history: History) -> None:
    next(history.answers("Audit"))[0].request.asker = OPERATOR + 2


@breaks(readers.privacy)
def a_feed_goes_to_another_owner(history: History) -> None:
    owners = replay.Replay(history).owners
    feed = next(f for f, _ in history.updates("Account") if f.request.asker == owners[0])
    feed.request.asker = owners[1]


@breaks(readers.privacy)
def a_stranger_cancels_an_order(history: History) -> None:
    _, record = next((h, r) for h, r in history.records("Ran") if vars(r.effect).get("orders"))
    record.entry.sender = 10**6


@breaks(money.money)
def an_account_ends_with_negative_equity(history: History) -> None:
    *_, (_, audit) = history.answers("Audit")
    # Marks drop out of every sum, so only equity can object.
    for market in audit.markets:
        market.mark *= 10**9


@breaks(money.ledger)
def a_withdrawal_skips_a_number(history: History) -> None:
    causes = (record.value.cause for _, record in history.records("Balance"))
    next(cause for cause in causes if cause.kind == "Withdrawal").number += 1


@breaks(money.ledger)
def a_fill_books_other_than_its_profit_less_its_fee(history: History) -> None:
    causes = (record.value.cause for _, record in history.records("Balance"))
    next(cause for cause in causes if cause.kind == "Fill").profit += 1


@breaks(past.uncertified)
def a_certificate_names_a_replica_twice(history: History) -> None:
    certificate = next(history.certificates())[1].certificate
    certificate.replicas = [*certificate.replicas[:3], certificate.replicas[0]]


@breaks(past.uncertified)
def a_key_that_ran_has_no_certificate(history: History) -> None:
    name = next(name for name, _ in history.certificates() if name in history.ran)
    for query, _ in list(history.past("Certificate")):
        if query.request.query.value.key == name[1]:
            query.replies[0].answer = variant("Error", variant("NotFound"))


@breaks(past.forgotten)
def a_gateway_no_longer_has_the_first_block(history: History) -> None:
    *_, (feed, reply) = ((f, r) for f, r in history.updates("Block") if r.height == 1)
    feed.replies.remove(reply)


@breaks(past.forgotten)
def a_block_is_called_too_old(history: History) -> None:
    history.feeds[0].replies.append(variant("FeedEnded", next=1, reason=variant("TooOld")))


@breaks(past.forgotten)
def a_key_is_called_too_old(history: History) -> None:
    next(history.fates())[2].kind = "TooOld"


@breaks(past.pages)
def a_ledger_skips_a_line(history: History) -> None:
    next(page for _, page in history.past("Ledger") if len(page.rows) > 1).rows.pop(0)


@breaks(past.pages)
def the_fills_end_early(history: History) -> None:
    next(page for _, page in history.past("Fills") if page.rows and not page.more).rows.pop()


@breaks(readers.own_outcomes)
def a_cancelled_order_is_still_listed(history: History) -> None:
    query, answer = next(history.answers("OpenOrders"))
    copy = next(c for c in history.copies if c.request.entry.action.kind == "Cancel" and c.replies)
    outcome = Value(effect=variant("Cancelled"))
    copy.session, copy.replies = (
        query.session,
        [Value(at_s=0, verdict=variant("Outcome", outcome=outcome))],
    )
    answer.orders.append(
        Value(order=Value(sender=copy.name[0], key=copy.request.entry.action.order))
    )
