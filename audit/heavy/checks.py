"""Checks of the own clients' record that only these runs need, each with its plants."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import inf

from blake3 import blake3

from audit.checks.past import row_of, rows_due
from audit.client.wire import Value, encode
from audit.heavy.excerpt import Excerpt
from audit.history import Exchange, History, Name, name_of, show
from audit.plants.tools import breaks


def one_chain(history: History) -> Iterator[str]:
    assert isinstance(history, Excerpt)
    for before, block in pairwise(history.blocks.values()):
        due = before.header.height + 1, blake3(encode("BlockHeader", before.header)).digest()
        if (block.header.height, block.header.parent) != due:
            yield f"block {block.header.height} does not follow block {before.header.height}"
    for source, seen in history.seen.items():
        for header, body in seen:
            first = history.blocks.get(header.height)
            if body != header.body or (first and first.header != header):
                yield f"block {header.height} differs in {source}"


def served_again(history: History) -> Iterator[str]:
    for note in history.notes:
        if note.kind == "served" and note.reached < note.asked:
            yield f"gateway {note.gateway} did not give block {note.reached} again"


class _Told:
    """A query must reflect every outcome that its connection was given before."""

    def __init__(self, history: History) -> None:
        told = defaultdict(list)
        for copy in history.copies:
            if copy.verdict.kind == "Outcome":
                told[id(copy.session)].append((copy.replies[-1].at_s, copy.verdict.outcome.height))
        self._newest = {
            session: list(accumulate(sorted(outcomes), lambda a, b: (b[0], max(a[1], b[1]))))
            for session, outcomes in told.items()
        }

    def sealed(self, query: Exchange) -> int:
        """A cancel is answered before its block is sealed, so only the block before counts."""
        newest = self._newest.get(id(query.session), [])
        place = bisect_left(newest, (query.request.at_s, 0))
        return int(newest[place - 1][1]) - 1 if place else 0


def pages_in_faults(history: History) -> Iterator[str]:
    """A page holds the next rows of the blocks, and the last page misses none that were known."""
    due, told = rows_due(history), _Told(history)
    drained_s = min(history.times("drained"), default=inf)
    drained = max(
        h for h, block in history.blocks.items() if block.header.time < drained_s * 1000 - 2000
    )
    for kind in ("Ledger", "Fills"):
        for query, page in history.past(kind):
            question = query.request.query.value
            rows, after = due[question.kind, vars(question).get("account")], question.span.after
            start = (after.height, after.place) if after else (0, 0)
            got = [row_of(row) for row in page.rows]
            left = rows[bisect_right(rows, start, key=lambda row: row[0]) :][: len(got) + 1]
            known = max(told.sealed(query), drained * (query.request.at_s > drained_s))
            is_short = not page.more and any(row[0][0] <= known for row in left[len(got) :])
            if got != left[: len(got)] or is_short or page.incomplete:
                yield f"{question} at gateway {query.session.gateway} differs from the blocks"


def margin_views(history: History) -> Iterator[str]:
    """Money moves only at a seal, so a view's balance, positions and margins are its block's."""
    views, told = defaultdict(list), _Told(history)
    for query, view in history.answers("Margin"):
        views[view.height].append(view)
        if view.height < told.sealed(query):
            yield f"{view} is older than an outcome at gateway {query.session.gateway}"
    for feed, reply in history.updates("Margin"):
        views[(view := reply.update.value).height].append(view)
        if view.height < reply.height:
            yield f"gateway {feed.session.gateway} fed {view} for block {reply.height}"
    lots: dict[int, Counter[int]] = defaultdict(Counter)
    margins: dict[int, dict[int, int]] = defaultdict(dict)
    balances = {}
    for height, block in history.blocks.items():
        for kind, it in (
            (record.kind, vars(record).get("value", record)) for record in block.records
        ):
            if kind == "Fill":
                bought = it.size if it.taker_side.kind == "Buy" else -it.size
                lots[it.taker.account][it.market] += bought
                lots[it.maker.account][it.market] -= bought
            elif kind == "Balance":
                balances[it.account] = it.balance
            elif kind == "IsolatedMargin":
                margins[it.account][it.market] = it.margin
        for view in views[height]:
            margin = margins[view.account]
            got = {
                it.market: (it.size, it.isolated_margin or 0) for it in view.positions if it.size
            }
            due = {m: (size, margin.get(m, 0)) for m, size in lots[view.account].items() if size}
            if (view.balance, got) != (balances[view.account], due):
                yield f"{view} should have {balances[view.account]} and {due}"


def fills_feeds(history: History) -> Iterator[str]:
    """A subscription gives each of an account's fills once, from its first block to its last."""
    due = rows_due(history)
    for feed in history.feeds:
        fed = [it for it in feed.replies if it.kind == "Feed" and it.height in history.blocks]
        if fed and (topic := feed.request.topic).kind == "Fills":
            heights = range(vars(feed.request)["from"] or fed[0].height, fed[-1].height + 1)
            got = [row_of(row) for reply in fed for row in reply.update.value]
            if got != [row for row in due["Fills", topic.value] if row[0][0] in heights]:
                yield f"{topic} at gateway {feed.session.gateway} differs from blocks {heights}"


def _stop_lives(history: History) -> dict[int, dict[Name, list[float]]]:
    """By account: the blocks in which each stop began and ceased to wait."""
    lives: dict[int, dict[Name, list[float]]] = defaultdict(dict)
    waiting = {}
    for height, block in history.blocks.items():
        for record in block.records:
            ended = None
            if record.kind == "Ran" and record.effect.kind != "Rejected":
                name, action = name_of(record.entry), record.entry.action
                if action.kind == "PlaceStop":
                    waiting[name] = lives[action.value.order.account][name] = [height, inf]
                ended = (name[0], action.order) if action.kind == "Cancel" else None
            elif record.kind == "Removed":
                ended = name_of(record.order)
            elif record.kind == "Fired" and not record.value.waits_again:
                ended = name_of(record.value.name)
            if ended and ended in waiting:
                waiting.pop(ended)[1] = height
    return lives


def stop_views(history: History) -> Iterator[str]:
    """A list of stops is its block's, but for what the next block places or cancels."""
    lives = _stop_lives(history)
    for query, view in history.answers("Stops"):
        spans, height = lives[query.request.query.account].items(), view.height
        least = {name for name, (begun, ended) in spans if begun <= height and height + 1 < ended}
        most = {name for name, (begun, ended) in spans if begun <= height + 1 and height < ended}
        listed = {name_of(stop.name) for stop in view.stops}
        for name in (least - listed) | (listed - most):
            yield f"gateway {query.session.gateway} was wrong about {show(name)} at block {height}"


@breaks(one_chain)
def a_block_is_read_again_with_another_state(history: History) -> None:
    assert isinstance(history, Excerpt)
    history.seen["seen-at-gateway-0-from-1"][0][0].state = bytes(32)


@breaks(one_chain)
def the_chain_skips_a_block(history: History) -> None:
    del history.blocks[100]


@breaks(served_again)
def a_stored_block_is_gone(history: History) -> None:
    next(note for note in history.notes if note.kind == "served").reached -= 1


def _early_page(history: History) -> Value:
    """A last page from before the drain, whose first row its reader must have known of."""
    told = _Told(history)
    pages = ((told.sealed(query), page) for query, page in history.past("Fills") if not page.more)
    return next(it for known, it in pages if len(it.rows) > 1 and it.rows[0].cursor.height <= known)


@breaks(pages_in_faults)
def a_page_skips_a_fill(history: History) -> None:
    _early_page(history).rows.pop(0)


@breaks(pages_in_faults)
def an_index_that_is_behind_passes_for_whole(history: History) -> None:
    _early_page(history).rows.clear()


@breaks(margin_views)
def an_isolated_margin_is_misreported(history: History) -> None:
    positions = (it for _, view in history.answers("Margin") for it in view.positions)
    next(it for it in positions if it.isolated_margin).isolated_margin += 1


@breaks(fills_feeds)
def a_relay_drops_a_fill(history: History) -> None:
    next(it.update.value for _, it in history.updates("Fills") if it.update.value).pop()


@breaks(stop_views)
def waiting_stops_are_not_listed(history: History) -> None:
    max((view.stops for _, view in history.answers("Stops")), key=len).clear()
