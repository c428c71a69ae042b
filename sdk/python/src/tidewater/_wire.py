"""The messages that a gateway sends over WebSocket."""

from decimal import Decimal
from typing import TypeAlias

import msgspec

from . import market, outcomes, past, streams, views
from ._tagged import Plain, Tagged
from .actions import PerClass

PROTOCOL_VERSION = 1
PUBLIC = 2**32 - 2
"""The sender that needs no login."""
MAX_MESSAGE_BYTES = 64 * 1024


class Verdict(Plain):
    type: str
    outcome: outcomes.Outcome | None = None
    error: outcomes.Problem | None = None


class AnswerBody(Plain):
    """Every kind of answer in one. The query decides which fields are set."""

    error: outcomes.Problem | None = None
    fate: outcomes.Fate | None = None
    markets: list[views.Market] | None = None
    book: views.Book | None = None
    account: views.Account | None = None
    orders: list[views.OpenOrder] | None = None
    more: bool = False
    fills: list[views.FillAt] | None = None
    next: int | None = None
    fill_history: past.Page[past.FillRow] | None = None
    order_history: past.Page[past.OrderRow] | None = None
    ledger: past.Page[past.LedgerRow] | None = None
    certificate: past.KeyCertificate | None = None
    certificates: list[past.Certificate] | None = None
    share: PerClass | None = None
    usage: views.Usage | None = None
    header: views.Header | None = None
    block: streams.WholeBlock | None = None
    policy: views.Policy | None = None
    status: views.Status | None = None
    risk: list[views.MarketRisk] | None = None
    tickers: list[market.Ticker] | None = None
    days: list[market.Candle] | None = None
    trades: past.Page[market.TradeRow] | None = None
    candles: list[market.Candle] | None = None
    accounts: list[views.AccountSummary] | None = None
    details: outcomes.Details | None = None


class Hello(Tagged):
    version: int
    challenge: str
    time_ms: int
    height: int


class LoggedIn(Tagged):
    public_key: str
    sender: int
    holder: int


class LoginFailed(Tagged):
    public_key: str
    reason: str


class Copy(Tagged):
    id: int
    verdict: Verdict


class Answer(Tagged):
    id: int
    answer: AnswerBody


class Feed(Tagged):
    id: int
    height: int
    update: streams.Update


class FeedEnded(Tagged):
    id: int
    next: int | None
    error: outcomes.Problem


class Pong(Tagged):
    id: int
    time_ms: int
    height: int


class Error(Tagged):
    error: outcomes.Problem


class Goodbye(Tagged):
    reason: str


Reply: TypeAlias = Hello | LoggedIn | LoginFailed | Copy | Answer | Feed | FeedEnded | Pong | Error | Goodbye

decoder: msgspec.json.Decoder[list[Reply]] = msgspec.json.Decoder(list[Reply])


def _as_text(value: object) -> str:
    """The encoder knows `Decimal` itself, but no subclass."""
    if not isinstance(value, Decimal):
        raise TypeError(f"cannot send a {type(value).__name__}")
    return str(value)


encode = msgspec.json.Encoder(enc_hook=_as_text).encode
