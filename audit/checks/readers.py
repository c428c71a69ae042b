"""Feeds show what the blocks hold, with no gap or repeat, and only to those who may see it."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from audit.checks.actions import grant_of, may_take, order_of
from audit.checks.replay import Replay
from audit.client.keys import OPERATOR, PUBLIC
from audit.client.wire import Value, variant
from audit.history import Block, Exchange, History, name_of, show
from audit.load.cast import MARKETS

HIDDEN = Value(account=0xFFFFFFFF, order=None, fee=0)
QUIET_BLOCKS = 128
FOR_ANYBODY = ("Markets", "Book", "Status", "Risk", "Header", "Market", "Trades", "Tickers")
OF_AN_ACCOUNT = ("Account", "OpenOrders", "LabelledOrders", "Fills", "Ledger")
OPERATOR_ONLY = ("Block", "Blocks", "Audit", "Admin", "Withdrawals", "Certificates")


def _as_shown(record: Value, account: int, asker: int) -> Value | None:
    if record.kind == "Sweep" and record.value.account is None:
        return record if record.value.sender == asker else None
    if record.kind in ("Balance", "Sweep", "Quoted"):
        subject = record.value.order if record.kind == "Quoted" else record.value
        return record if subject.account == account else None
    if record.kind != "Fill":
        return record if vars(record).get("account") == account else None
    fill = Value(**vars(record.value))
    fill.maker, fill.taker = (
        p if p.account == account else HIDDEN for p in (fill.maker, fill.taker)
    )
    return None if fill.maker == fill.taker == HIDDEN else Value(kind="Fill", value=fill)


def _due(topic: Value, block: Block, asker: int = OPERATOR) -> list[Any]:
    if topic.kind == "Account":
        return [shown for r in block.records if (shown := _as_shown(r, topic.value, asker))]
    if topic.kind == "Book":
        levels = (r for r in block.records if r.kind == "Level" and r.market == topic.value)
        return [(level.side, level.price, level.size) for level in levels]
    fills = (r.value for r in block.records if r.kind == "Fill" and r.value.market == topic.value)
    return [(fill.taker_side, fill.price, fill.size) for fill in fills]


Levels = dict[tuple[str, int], int]


def _books(history: History) -> dict[tuple[int, int], Levels]:
    """By market and height, as each block ended."""
    books: dict[tuple[int, int], Levels] = {}
    for market in MARKETS:
        levels: Levels = {}
        for height, block in history.blocks.items():
            levels = books[market, height] = _applied(levels, _due(variant("Book", market), block))
    return books


def _applied(levels: Levels, changes: list[Any]) -> Levels:
    if not changes:
        return levels
    changed = levels | {(side.kind, price): size for side, price, size in changes}
    return {level: size for level, size in changed.items() if size}


def _quotes(block: Block, market: int) -> Counter[tuple[str, int]]:
    sizes: Counter[tuple[str, int]] = Counter()
    for action in (record.entry.action for record in block.records if record.kind == "Ran"):
        if (order := order_of(action)) and order.market == market and not may_take(action):
            sizes[order.side.kind, order.price] += order.size
    for order in (record.value.order for record in block.records if record.kind == "Quoted"):
        sizes[order.side.kind, order.price] += order.size * (order.market == market)
    return sizes


def mirror(history: History) -> Iterator[str]:
    """A book that a client keeps from a snapshot and its updates is the venue's book."""
    books = _books(history)
    for feed, first in history.updates("BookSnapshot"):
        view = first.update.value
        sides = ("Buy", view.bids), ("Sell", view.asks)
        kept = {(side, price): size for side, levels in sides for price, size in levels}
        where = f"market {view.market} from block {view.height} at gateway {feed.session.gateway}"
        # A view may already hold the next block's cancels and post-only orders, but nothing else.
        if following := history.blocks.get(view.height + 1):
            most = Counter(books.get((view.market, view.height), {}))
            if extra := Counter(kept) - (most + _quotes(following, view.market)):
                yield f"{where} starts with {dict(extra)} too much"
        for reply in feed.replies[1:]:
            if reply.kind == "Feed":
                kept = _applied(kept, reply.update.value)
                if wrong := kept.items() ^ books.get((view.market, reply.height), kept).items():
                    yield f"{where} differs at block {reply.height} by {wrong}"
                    break


def _feed(history: History, feed: Exchange) -> Iterator[str]:
    topic, asker, cursor = feed.request.topic, feed.request.asker, vars(feed.request)["from"]
    for index, reply in enumerate(feed.replies):
        ended = reply.kind == "FeedEnded"
        height = reply.next if ended else reply.height
        cursor = cursor or height
        most = 0 if index == 0 or topic.kind == "Blocks" else QUIET_BLOCKS
        if height and not cursor <= height <= cursor + most:
            yield f"went to block {height} from cursor {cursor}"
        if topic.kind != "Blocks" and height in history.blocks:
            if any(_due(topic, history.blocks[h], asker) for h in range(cursor, height)):
                yield f"skipped something in blocks {cursor} to {height - 1}"
            if ended:
                return
            due = _due(topic, history.blocks[height], asker)
            if reply.update.kind != "BookSnapshot" and reply.update.value != due:
                extra = [item for item in reply.update.value if item not in due]
                missing = [item for item in due if item not in reply.update.value]
                yield f"differs from block {height}: added {extra}, left out {missing}"
        cursor = height + 1


def feeds(history: History) -> Iterator[str]:
    for feed in history.feeds:
        where = f"{feed.request.topic} at gateway {feed.session.gateway}"
        yield from (f"{where} {how}" for how in _feed(history, feed))


def own_outcomes(history: History) -> Iterator[str]:
    """A list of open orders has none that its connection had been told was cancelled."""
    told_s = {
        (id(copy.session), copy.name[0], copy.request.entry.action.order): copy.replies[-1].at_s
        for copy in history.copies
        if copy.verdict.kind == "Outcome" and copy.verdict.outcome.effect.kind == "Cancelled"
    }
    for query, answer in history.answers("OpenOrders"):
        for name in (name_of(listed.order) for listed in answer.orders):
            if told_s.get((id(query.session), *name), float("inf")) < query.request.at_s:
                yield f"{show(name)} was listed at gateway {query.session.gateway} after its cancel"


def _newest_told(history: History, query: Exchange) -> int:
    """The newest block of which its connection had been given an outcome."""
    copies = (
        c for c in history.copies if c.session is query.session and c.verdict.kind == "Outcome"
    )
    told = (c.verdict.outcome.height for c in copies if c.replies[-1].at_s < query.request.at_s)
    return max(told, default=0)


def privacy(history: History) -> Iterator[str]:
    replay = Replay(history)
    yield from replay.broken("privacy")

    def may_read(exchange: Exchange, subject: Value, reply: Value) -> bool:
        asker = exchange.request.asker
        if asker == PUBLIC:
            return subject.kind in FOR_ANYBODY
        if asker not in exchange.session.senders:
            return False
        subject = subject.value if subject.kind == "Past" else subject
        if subject.kind not in OF_AN_ACCOUNT:
            return asker == OPERATOR or subject.kind not in OPERATOR_ONLY
        account = subject.value if "value" in vars(subject) else subject.account
        if asker in (OPERATOR, replay.owners.get(account)):
            return True
        # A current agent may also read the past, so a later grant will do if it came in time.
        first = vars(reply).get("height") or max(1, _newest_told(history, exchange) - 1)
        for height in range(first, len(history.blocks) + 1):
            if history.blocks[height].header.time > reply.at_s * 1000:
                break
            if (account, asker) in replay.readable[height]:
                return True
        return bool(first > len(history.blocks))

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
        if action.kind in ("Withdraw", "Grant", "Delegate", "Revoke", "Operate"):
            terms = grant_of(action) or action
            entitled = OPERATOR if action.kind == "Operate" else replay.owners.get(terms.account)
            if name[0] != entitled and record.effect.kind != "Rejected":
                yield f"{show(name)} was allowed to {action.kind}"
        elif action.kind == "Transfer" and record.effect.kind != "Rejected":
            if {replay.owners[vars(action.value)[end]] for end in ("from", "to")} != {name[0]}:
                yield f"{show(name)} was allowed to transfer from or to another's account"
        elif record.effect.kind == "Opened" and list(replay.owners.values()).count(name[0]) < 2:
            yield f"{show(name)} was allowed to open its own first account"
    for query, answer in history.answers("Accounts"):
        if any(replay.owners[listed.id] != query.request.asker for listed in answer.accounts):
            yield f"{query.request} listed another's account"
