"""What the venue still says of its past once the faults are over."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import count
from typing import Any

from audit.checks.chain import failed_verifications
from audit.client.wire import Value
from audit.history import History, show

QUORUM, REPLICAS = 4, range(7)


def uncertified(history: History) -> Iterator[str]:
    certified = dict(history.certificates())
    certificates = [it.certificate for _, it in history.certificates()]
    certificates += [it for _, page in history.past("Certificates") for it in page.value]
    for certificate in certificates:
        if len(set(certificate.replicas) & set(REPLICAS)) < QUORUM:
            yield f"{certificate} names fewer than four replicas"
    for name, it in certified.items():
        if not it.certificate.first <= it.batch <= it.certificate.tip.seq:
            yield f"{show(name)} has a certificate that leaves out its batch: {it}"
        if name in history.ran and it.certificate.height > history.ran[name][0]:
            yield f"{show(name)} ran in block {history.ran[name][0]}, before {it.certificate}"
    if not history.times("reread"):
        return
    for query in history.queries:
        question = query.request.query
        if question.kind == "Past" and question.value.kind == "Certificate":
            name = query.request.asker, question.value.key
            if name in history.ran and name not in certified:
                yield f"{show(name)} ran, and its certificate was {query.replies[-1:]}"


def forgotten(history: History) -> Iterator[str]:
    drained_s = min(history.times("drained"), default=float("inf"))
    reread: dict[int, set[int]] = defaultdict(set)
    for feed in history.feeds:
        for reply in feed.replies:
            if reply.kind == "FeedEnded" and reply.reason.kind == "TooOld":
                yield f"gateway {feed.session.gateway} called block {reply.next} too old"
            elif reply.kind == "Feed" and reply.update.kind == "Block":
                heights = reread[feed.session.gateway]
                heights.update([reply.height] * (feed.request.at_s > drained_s))
    for name, query, fate in history.fates():
        if fate.kind == "TooOld":
            yield f"gateway {query.session.gateway} no longer knows {show(name)}"
    for copy in history.copies:
        if copy.verdict.kind == "TooOld":
            yield f"gateway {copy.session.gateway} called a retry of {show(copy.name)} too old"
    for note in history.notes:
        if note.kind == "reread":
            for gateway, heights in reread.items():
                if lacking := set(range(1, note.height + 1)) - heights:
                    yield f"gateway {gateway} lacks {len(lacking)} blocks, from {min(lacking)}"
    for note in failed_verifications(history):
        if note.code != 1:
            yield f"`tidewater verify --from 1` could not run on {note.node}: {note.said}"


Row = tuple[tuple[int, int], Any]


def rows_due(history: History) -> dict[tuple[str, int | None], list[Row]]:
    due: dict[tuple[str, int | None], list[Row]] = defaultdict(list)
    for height, block in history.blocks.items():
        fill_place = 0
        for place, record in zip(block.places or count(), block.records, strict=False):
            if record.kind == "Balance":
                change = record.value
                place = fill_place if change.cause.kind == "Fill" else place
                due["Ledger", change.account].append(((height, place), change))
                if change.cause.kind == "Withdrawal":
                    due["Withdrawals", None].append(((height, place), change))
            elif record.kind == "Fill":
                fill, fill_place = record.value, place
                for party in (fill.maker, fill.taker):
                    item = fill.market, fill.price, fill.size, party is fill.maker, party.fee
                    due["Fills", party.account].append(((height, place), (*item, party.order)))
    return due


def row_of(row: Value) -> Row:
    it = row.item
    if "fee" in vars(it):
        it = it.market, it.price, it.size, it.is_maker, it.fee, it.order
    return (row.cursor.height, row.cursor.place), it


def pages(history: History) -> Iterator[str]:
    """A page holds the next rows of the blocks, and the last page reaches the drain."""
    due = rows_due(history)
    drained = min((note.height for note in history.notes if note.kind == "reread"), default=0)
    for kind in ("Ledger", "Fills"):
        for query, page in history.past(kind):
            question = query.request.query.value
            after = question.span.after
            start = (after.height, after.place) if after else (0, 0)
            rows = due[question.kind, vars(question).get("account")]
            left = [row for row in rows if row[0] > start]
            got = [row_of(row) for row in page.rows if row.cursor.height in history.blocks]
            is_short = not page.more and any(row[0][0] <= drained for row in left[len(got) :])
            if got != left[: len(got)] or is_short or page.incomplete:
                yield f"{question} at gateway {query.session.gateway} differs from the blocks"
