"""Queries and subscriptions: all that a sender can read."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar, Unpack
from uuid import UUID

from . import _wire as wire
from . import past, streams, views
from ._asking import Setback, Unavailable, ask_in_order
from ._connection import Connection
from ._link import Link
from ._subscription import Subscription
from ._time import Backoff
from .actions import FeeRates, PerClass
from .errors import TidewaterError
from .market import Candle, FundingRateRow, Interval, Period, Ticker, TradeRow
from .outcomes import Details, Fate

T = TypeVar("T")


def _present(value: T | None) -> T:
    if value is None:
        raise TidewaterError("the gateway's answer does not fit the question")
    return value


class QueryRoom:
    """The venue takes far more look-ups at once than other queries, and a lost link leaves whole windows to
    look up."""

    def __init__(self) -> None:
        self._look_ups, self._others = asyncio.Semaphore(4096), asyncio.Semaphore(32)

    def of(self, kind: str) -> asyncio.Semaphore:
        return self._look_ups if kind == "fate" else self._others


class Reader:
    """Queries and subscriptions. `Client.public` gives one that needs no login, for market data."""

    def __init__(self, link: Link, queries: QueryRoom, sender: int) -> None:
        self.id = sender
        self._link = link
        self._queries = queries

    async def fate(self, key: UUID) -> Fate:
        """What the venue knows of one of this sender's keys. The cancel of a chain shows as `Swept`."""
        return _present((await self._ask("fate", key=key)).fate)

    async def details(self, key: UUID) -> Details:
        """The numbers behind the outcome of one of this sender's keys, read from its block."""
        return _present((await self._ask("details", key=key)).details)

    async def markets(self) -> dict[str, views.Market]:
        """Every market, by symbol."""
        return {market.spec.symbol: market for market in _present((await self._ask("markets")).markets)}

    async def book(self, market: str, depth: int = 20) -> views.Book:
        return _present((await self._ask("book", market=market, depth=depth)).book)

    async def tickers(self) -> dict[str, Ticker]:
        """Each market's mark, best prices, funding, open interest and halts, by symbol."""
        return {ticker.market: ticker for ticker in _present((await self._ask("tickers")).tickers)}

    async def ticker(self, market: str) -> Ticker:
        return _present((await self._ask("tickers", market=market)).tickers)[0]

    async def days(self, market: str | None = None) -> dict[str, Candle]:
        """One candle for the last 24 hours, of each market that has traded in them."""
        return {day.market: day for day in _present((await self._ask("days", market=market)).days)}

    async def trades(self, market: str, **span: Unpack[past.Span]) -> past.Page[TradeRow]:
        """One page of a market's trades, the newest first unless `newest_first` is false."""
        return _present((await self._ask("trades", market=market, span=span)).trades)

    async def funding_rates(self, market: str, **span: Unpack[past.Span]) -> past.Page[FundingRateRow]:
        """One page of a market's past funding rates, the newest first unless `newest_first` is false."""
        return _present((await self._ask("funding_rates", market=market, span=span)).funding_rates)

    async def candles(self, market: str, interval: Interval = "1m", **period: Unpack[Period]) -> list[Candle]:
        """Oldest first. A period without a trade has no candle."""
        answer = await self._ask("candles", market=market, period={"interval": interval, **period})
        return _present(answer.candles)

    async def accounts(self) -> list[views.AccountSummary]:
        """The accounts that this sender owns."""
        return await self._every_page("accounts", lambda page: page.accounts, lambda it: it.id)

    async def grants(self, account: int) -> list[views.FullGrant]:
        """An account's grants, with their limits and how much of them is used. An agent gets only its own."""
        return await self._every_page(
            "grants", lambda page: page.grants, lambda it: it.agent, account=account
        )

    async def own_grants(self) -> list[views.FullGrant]:
        """The grants that this sender holds, on any account."""
        return await self._every_page("own_grants", lambda page: page.grants, lambda it: it.account)

    async def account(self, account: int) -> views.Account:
        return _present((await self._ask("account", account=account)).account)

    async def fees(self, account: int) -> FeeRates | None:
        """Those of the account's owner, if it has its own."""
        return (await self._ask("fees", account=account)).fees

    async def operator_keys(self) -> list[views.OperatorKey]:
        """The named operator keys, with those that were removed. Operator only."""
        return _present((await self._ask("admin", about="operator_keys")).keys)

    async def proposals(self) -> list[views.Proposal]:
        """The payments that await a second key. Operator only."""
        return _present((await self._ask("admin", about="proposals")).proposals)

    async def margin(self, account: int) -> views.Margin:
        """An account's margin, and each position's leverage and liquidation price."""
        return _present((await self._ask("margin", account=account)).margin)

    async def open_orders(self, account: int) -> list[views.OpenOrder]:
        """Every open order of an account. Pages are read one after another, not at one instant."""
        return await self._every_page(
            "open_orders", lambda page: page.orders, lambda it: it.order, account=account
        )

    async def stops(self, account: int) -> list[views.WaitingStop]:
        """Every stop of an account's that has yet to fire."""
        return await self._every_page("stops", lambda page: page.stops, lambda it: it.name, account=account)

    async def fills(self, account: int, start: int) -> tuple[list[views.FillAt], int]:
        """One page of an account's fills from block `start` on, and the block to ask from next."""
        page = await self._ask("fills", account=account, **{"from": start})
        return _present(page.fills), _present(page.next)

    async def fill_history(self, account: int, **span: Unpack[past.Span]) -> past.Page[past.FillRow]:
        """One page of an account's fills, with their fees and realised profit."""
        return _present((await self._ask("fill_history", account=account, span=span)).fill_history)

    async def order_history(self, account: int, **span: Unpack[past.Span]) -> past.Page[past.OrderRow]:
        """One page of an account's orders, each with its status now."""
        return _present((await self._ask("order_history", account=account, span=span)).order_history)

    async def ledger(
        self, account: int, lines: past.Lines = "all", **span: Unpack[past.Span]
    ) -> past.Page[past.LedgerRow]:
        """One page of the changes of an account's balance."""
        return _present((await self._ask("ledger", account=account, lines=lines, span=span)).ledger)

    async def withdrawals(self, from_number: int = 1, **span: Unpack[past.Span]) -> past.Page[past.LedgerRow]:
        """One page of every account's withdrawals, in order of number. Operator only.

        Go on with `after`, the cursor of the last that you paid. That fails if a restore has undone it.
        `from_number` is release 0.3.0's, and the venue refuses any above 1.
        """
        return _present((await self._ask("withdrawals", from_number=from_number, span=span)).ledger)

    async def certificate(self, key: UUID, sender: int | None = None) -> past.KeyCertificate:
        """The batch that held a key that ran. Only the operator may name another `sender`."""
        return _present((await self._ask("certificate", key=key, sender=sender)).certificate)

    async def certificates(self, height: int) -> list[past.Certificate]:
        """For all of a block's batches, in the order that they ran. Operator only."""
        return _present((await self._ask("certificates", height=height)).certificates)

    async def share(self) -> PerClass:
        """This sender's share of each class, in messages a second."""
        return _present((await self._ask("share")).share)

    async def usage(self) -> views.Usage:
        """Why this sender is throttled: its cost and share in each class, and the capacity in force."""
        return _present((await self._ask("usage")).usage)

    async def header(self, height: int | None = None) -> views.Header:
        """A kept block's header, or the newest."""
        return _present((await self._ask("header", height=height)).header)

    async def block(self, height: int) -> streams.WholeBlock:
        """A whole kept block. Operator only."""
        return _present((await self._ask("block", height=height)).block)

    async def status(self) -> views.Status:
        """Whether an order can run now, and if not, why."""
        return _present((await self._ask("status")).status)

    async def risk(self) -> dict[str, views.MarketRisk]:
        """Each market's funding rate and limits, by symbol."""
        return {risk.market: risk for risk in _present((await self._ask("risk")).risk)}

    async def policy(self) -> views.Policy:
        return _present((await self._ask("policy")).policy)

    async def watch_book(
        self, market: str, start: int | None = None
    ) -> Subscription[streams.BookSnapshot | streams.Levels]:
        """A snapshot and then changes, or the changes from block `start`."""
        return await self._watch({"type": "book", "market": market}, start)

    async def watch_depth(
        self, market: str, levels: int = 20, interval_ms: int = 100
    ) -> Subscription[streams.BookSnapshot]:
        """The best `levels` of each side whenever they change, but at most once in `interval_ms`."""
        topic = {"type": "depth", "market": market, "levels": levels, "interval_ms": interval_ms}
        return await self._watch(topic, None)

    async def watch_trades(self, market: str, start: int | None = None) -> Subscription[streams.Trades]:
        return await self._watch({"type": "trades", "market": market}, start)

    async def watch_tickers(self, market: str | None = None) -> Subscription[streams.Tickers]:
        """The tickers of one market or of all, and then those that change."""
        return await self._watch({"type": "tickers", "market": market}, None)

    async def watch_account(self, account: int, start: int | None = None) -> Subscription[streams.Account]:
        """An account's orders, fills and changes of balance."""
        return await self._watch({"type": "account", "account": account}, start)

    async def watch_fills(self, account: int, start: int | None = None) -> Subscription[streams.Fills]:
        """An account's fills, each with its id, time and side."""
        return await self._watch({"type": "fills", "account": account}, start)

    async def watch_margin(self, account: int) -> Subscription[streams.Margin]:
        """Its positions and margin: now, after each block that concerns it, and every 128 blocks."""
        return await self._watch({"type": "margin", "account": account}, None)

    async def watch_headers(self, start: int | None = None) -> Subscription[streams.Header]:
        return await self._watch({"type": "headers"}, start)

    async def watch_blocks(self, start: int | None = None) -> Subscription[streams.Block]:
        """Every whole block. Operator only."""
        return await self._watch({"type": "blocks"}, start)

    async def _watch(self, topic: dict[str, Any], start: int | None) -> Subscription[Any]:
        return await Subscription.open(self._link, self.id, self.header, topic, start)

    async def _every_page(
        self,
        kind: str,
        rows_of: Callable[[wire.AnswerBody], list[T] | None],
        cursor_of: Callable[[T], object],
        **fields: object,
    ) -> list[T]:
        rows: list[T] = []
        while True:
            page = await self._ask(kind, after=cursor_of(rows[-1]) if rows else None, **fields)
            rows += _present(rows_of(page))
            if not page.more:
                return rows

    async def _ask(self, kind: str, **fields: object) -> wire.AnswerBody:
        # What it is told meanwhile does not count, or a busy client's gateway might never catch up.
        link, told, backoff = self._link, self._link.told, Backoff()
        failed: Connection | None = None
        async with link.patiently(), self._queries.of(kind):
            while True:
                connection = link.instead_of(failed, self.id) or await link.reader(self.id)
                try:
                    return await ask_in_order(link, connection, self.id, {"type": kind, **fields}, told)
                except Unavailable:
                    link.could_not_read(failed := connection)
                except Setback:
                    pass
                await asyncio.sleep(backoff.next_wait_s())
