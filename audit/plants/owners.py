"""Plants in transfers, labels, costs, links and drains."""

from audit.checks import cost, links, margin, money, readers, replay, replies
from audit.checks.excuses import faults_of
from audit.client.keys import MOST_AHEAD_MS, PUBLIC, created_ms
from audit.client.wire import Value, variant
from audit.history import History
from audit.plants.tools import breaks, insert, served


def _done(history: History, action: str) -> list[tuple[int, Value]]:
    ran = ((h, r) for h, r in history.records("Ran") if r.effect.kind != "Rejected")
    return [(height, record) for height, record in ran if record.entry.action.kind == action]


@breaks(money.money)
def a_transfer_credits_more_than_it_was_asked(history: History) -> None:
    _done(history, "Transfer")[0][1].entry.action.value.amount -= 1


@breaks(readers.privacy)
def a_transfer_reaches_another_owner(history: History) -> None:
    _done(history, "Transfer")[0][1].entry.action.value.to = 2


@breaks(margin.margin)
def a_transfer_takes_the_margin_of_an_open_order(history: History) -> None:
    height, record = _done(history, "Transfer")[-1]
    account = vars(record.entry.action.value)["from"]
    order = Value(account=account, market=0, side=variant("Buy"), price=1, size=10**9)
    name = Value(sender=record.entry.sender, key=bytes(16))
    quote = variant("Quoted", Value(name=name, order=order, rejection=None))
    records = history.blocks[height].records
    records.insert(records.index(record), quote)


@breaks(readers.privacy)
def a_visitor_reads_an_account(history: History) -> None:
    next(history.answers("Account"))[0].request.asker = PUBLIC


@breaks(replay.cancel_missed)
def an_order_outruns_a_cancel_of_its_label(history: History) -> None:
    entry = _done(history, "PlaceLabelled")[0][1].entry
    cancel = variant("CancelLabelled", entry.action.value.label)
    insert(history, 1, entry.sender, cancel, variant("Swept", orders=0))


@breaks(replay.matching)
def an_order_shows_another_label(history: History) -> None:
    _done(history, "PlaceLabelled")[0][1].entry.action.value.label += "!"


@breaks(cost.cost)
def a_cancel_costs_two(history: History) -> None:
    entry = _done(history, "Cancel")[0][1].entry
    history.costs[entry.sender, entry.key] = 2


@breaks(replies.deadline)
def a_key_from_the_future_runs(history: History) -> None:
    height, _ = history.ran[name := served(history).name]
    history.blocks[height].header.time = created_ms(name[1]) - MOST_AHEAD_MS - 1


@breaks(replies.drained)
def a_gateway_stops_with_a_copy_in_flight(history: History) -> None:
    fault = next(fault for fault in faults_of(history) if fault.what == "drain")
    copies = filter(fault.hits_gateway, history.copies)
    next(c for c in copies if c.replies and c.request.at_s < fault.start_s).replies[
        -1
    ].verdict = variant("Ack")


def _posted(history: History) -> Value:
    """A request that was told that its order rested or filled."""
    posts = (note for note in history.notes if note.kind == "posted")
    return next(post for post in posts if links.told(post.page) in ("resting", "filled"))


def _its_run(history: History, post: Value) -> tuple[int, Value]:
    (sender,) = (note.sender for note in history.notes if note.kind == "linked")
    runs = (run for name, run in history.ran.items() if name[0] == sender)
    return next(run for run in runs if created_ms(run[1].entry.key) == post.nonce)


@breaks(links.links)
def a_signed_request_runs_twice(history: History) -> None:
    height, record = _its_run(history, _posted(history))
    history.blocks[height].records.append(record)


@breaks(links.links)
def a_link_is_told_of_an_order_that_never_ran(history: History) -> None:
    height, record = _its_run(history, _posted(history))
    history.blocks[height].records.remove(record)


@breaks(links.links)
def a_forged_request_runs(history: History) -> None:
    nonce = _posted(history).nonce
    for note in history.notes:
        note.is_forged = vars(note).get("nonce") == nonce
