"""Market data, which needs no login."""

from decimal import Decimal
from typing import Literal, TypeAlias, TypedDict

from ._tagged import Plain
from .actions import Side
from .views import Level

Interval: TypeAlias = Literal["1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "8h", "12h", "1d", "3d", "1w"]


class Period(TypedDict, total=False):
    """Which candles to give: the last `limit` of those that reach into this time."""

    since_ms: int | None
    until_ms: int | None
    limit: int
    """100 if left out, and 1,000 at most."""


class Ticker(Plain):
    """A market as it stands. Rates are billionths of a position's value, which longs pay shorts."""

    market: str
    mark: Decimal
    bid: Level | None
    ask: Level | None
    open_interest: Decimal
    funding_rate_ppb: int
    next_funding_rate_ppb: int
    halted: bool
    """The market is halted or delisted, or the whole venue takes only cancels."""
    stale: bool
    """The oracle's price is too old, so the market takes only cancels."""
    reopening: bool
    """Orders may rest, but none may take yet."""
    reduce_only: bool = False
    delisted: bool = False
    """The market is closed for good."""


class TradeRow(Plain):
    cursor: str
    """Also the trade's id."""
    time_ms: int
    market: str
    side: Side
    """The taker's."""
    price: Decimal
    size: Decimal
    kind: str


class FundingRateRow(Plain):
    """Longs paid shorts `rate_ppb` billionths of their positions' value at `price`."""

    cursor: str
    time_ms: int
    market: str
    rate_ppb: int
    price: Decimal


class Candle(Plain):
    """A period's trades on the book."""

    market: str
    start_ms: int
    open: Decimal
    high: Decimal
    low: Decimal
    close: Decimal
    volume: Decimal
    """In the asset."""
    turnover: Decimal
    """In the quote currency."""
    trades: int
