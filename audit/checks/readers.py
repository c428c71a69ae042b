"""Feeds show what the blocks hold, with no gap or repeat, and only to those who may see it."""

from collections.abc import Iterator
from typing import Any

from audit.checks.replay import Replay
from audit.client.keys import OPERATOR
from audit.client.wire import Value
from audit.history import Block, Exchange, History, show

HIDDEN = Value(account=0xFFFFFFFF, order=None, fee=0)
QUIET_BLOCKS = 128


def _as_shown(record: Value, account: int) -> Value | None:
    if record.kind != "Fill":
        return record if vars(record).get("account") == account else None
    fill = Value(**vars(record.value))
    fill.maker, fill.taker = (
        p if p.account == account else HIDDEN for p in (fill.maker, fill.taker)
    )
    return None if fill.maker == fill.taker == HIDDEN else Value(kind="Fill", value=fill)


def _due(topic: Value, block: Block) -> list[Any]:
    if topic.kind == "Account":
        return [shown for r in block.records if (shown := _as_shown(r, topic.value))]
    if topic.kind == "Book":
        levels = (r for r in block.records if r.kind == "Level" and r.market == topic.value)
        return [(level.side, level.price, level.size) for level in levels]
    fills = (r.value for r in block.records if r.kind == "Fill" and r.value.market == topic.value)
    return [(fill.taker_side, fill.price, fill.size) for fill in fills]


def _snapshot(history: History, book: Value) -> Iterator[str]:
    sizes = {
        (level.side.kind, level.price): level.size
        for height, level in history.records("Level")
        if height <= book.height and level.market == book.market
    }
    for side, shown in (("Buy", book.bids), ("Sell", book.asks)):
        for price, size in shown:
            # A view may already hold cancels of the next block, so it can only be smaller.
            if size > sizes.get((side, price), 0):
                yield f"a snapshot of block {book.height} shows {size} lots at {price}"


def _feed(history: History, feed: Exchange) -> Iterator[str]:
    topic, cursor = feed.request.topic, vars(feed.request)["from"]
    for index, reply in enumerate(feed.replies):
        ended = reply.kind == "FeedEnded"
        height = reply.next if ended else reply.height
        cursor = cursor or height
        most = 0 if index == 0 or topic.kind == "Blocks" else QUIET_BLOCKS
        if height and not cursor <= height <= cursor + most:
            yield f"went to block {height} from cursor {cursor}"
        if topic.kind != "Blocks" and height in history.blocks:
            if any(_due(topic, history.blocks[skipped]) for skipped in range(cursor, height)):
                yield f"skipped something in blocks {cursor} to {height - 1}"
            if ended:
                return
            if reply.update.kind == "BookSnapshot":
                yield from _snapshot(history, reply.update.value)
            elif reply.update.value != (due := _due(topic, history.blocks[height])):
                extra = [item for item in reply.update.value if item not in due]
                missing = [item for item in due if item not in reply.update.value]
                yield f"differs from block {height}: added {extra}, left out {missing}"
        cursor = height + 1


def feeds(history: History) -> Iterator[str]:
    for feed in history.feeds:
        where = f"{feed.request.topic} at gateway {feed.session.gateway}"
        yield from (f"{where} {how}" for how in _feed(history, feed))


def privacy(history: History) -> Iterator[str]:
    replay = Replay(history)

    def may_read(exchange: Exchange, subject: Value, reply: Value) -> bool:
        asker = exchange.request.asker
        if asker not in exchange.session.senders:
            return False
        if subject.kind not in ("Account", "OpenOrders", "Fills"):
            return asker == OPERATOR or subject.kind not in ("Block", "Blocks", "Audit")
        account = subject.value if "value" in vars(subject) else subject.account
        if asker in (OPERATOR, replay.owners.get(account)):
            return True
        # A current agent may also read the past, so a later grant will do if it came in time.
        for height in range(vars(reply).get("height", 1), len(history.blocks) + 1):
            if history.blocks[height].header.time > reply.at_s * 1000:
                break
            if (account, asker) in replay.readable[height]:
                return True
        return bool(vars(reply).get("height", 1) > len(history.blocks))

    for query in history.queries:
        for reply in query.replies:
            if reply.answer.kind != "Error" and not may_read(query, query.request.query, reply):
                yield f"{query.request} was answered"
    for feed in history.feeds:
        for reply in feed.replies:
            if reply.kind == "Feed" and not may_read(feed, feed.request.topic, reply):
                yield f"{feed.request} was given block {reply.height}"
    for copy in history.copies:
        if copy.name[0] not in copy.session.senders and copy.verdict.kind not in (
            "Refused",
            "Silence",
        ):
            yield f"{show(copy.name)} was taken from a connection that had not logged it in"
    for name, (_, record) in history.ran.items():
        action = record.entry.action
        if action.kind in ("Withdraw", "Grant", "Revoke", "Operate"):
            entitled = OPERATOR if action.kind == "Operate" else replay.owners.get(action.account)
            if name[0] != entitled and record.effect.kind != "Rejected":
                yield f"{show(name)} was allowed to {action.kind}"
