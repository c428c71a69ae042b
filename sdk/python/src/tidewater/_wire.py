"""The messages that a gateway sends over WebSocket."""

import math
from decimal import Decimal
from typing import TypeAlias

import msgspec

from . import market, outcomes, past, streams, views
from ._later import known_part
from ._tagged import Plain, Tagged
from .actions import Action, FeeRates, PerClass

PROTOCOL_VERSION = 1
PUBLIC = 2**32 - 2
"""The sender that needs no login."""
MAX_MESSAGE_BYTES = 64 * 1024
UNREADABLE = "unreadable"
"""The SDK's own code for a reply whose form it does not know."""
FINAL_VERDICTS = {"outcome", "refused", "in_doubt", "expired", "key_reused", "too_old", UNREADABLE}


class Verdict(Plain):
    type: str
    outcome: outcomes.Outcome | None = None
    error: outcomes.Problem | None = None
    duplicate: bool = False


class AnswerBody(Plain):
    """Every kind of answer in one. The query decides which fields are set."""

    error: outcomes.Problem | None = None
    fate: outcomes.Fate | None = None
    markets: list[views.Market] | None = None
    book: views.Book | None = None
    account: views.Account | None = None
    grants: list[views.FullGrant] | None = None
    margin: views.Margin | None = None
    fees: FeeRates | None = None
    orders: list[views.OpenOrder] | None = None
    stops: list[views.WaitingStop] | None = None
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
    funding_rates: past.Page[market.FundingRateRow] | None = None
    candles: list[market.Candle] | None = None
    accounts: list[views.AccountSummary] | None = None
    details: outcomes.Details | None = None
    keys: list[views.OperatorKey] | None = None
    proposals: list[views.Proposal] | None = None


class Hello(Tagged):
    version: int
    gateway: int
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
    ailing: bool = False


class Error(Tagged):
    error: outcomes.Problem


class Goodbye(Tagged):
    reason: str


Reply: TypeAlias = Hello | LoggedIn | LoginFailed | Copy | Answer | Feed | FeedEnded | Pong | Error | Goodbye

_decoder: msgspec.json.Decoder[list[Reply]] = msgspec.json.Decoder(list[Reply])


class _Envelope(Plain):
    type: str
    id: int | None = None


def decode(message: bytes | str) -> list[Reply]:
    """What is newer than this SDK is skipped. A reply that it still cannot read fails its own call,
    and spoils no other."""
    try:
        return _decoder.decode(message)
    except msgspec.ValidationError:
        replies = msgspec.json.decode(message, type=list[msgspec.Raw])
        return [reply for raw in replies for reply in _decode_one(raw)]


def _decode_one(raw: msgspec.Raw) -> list[Reply]:
    known = known_part(msgspec.json.decode(raw))
    try:
        return [] if known is None else _decoder.decode(encode([known]))
    except msgspec.ValidationError as error:
        problem = outcomes.Problem(UNREADABLE, f"this SDK cannot read the gateway's reply: {error}")
        match msgspec.json.decode(raw, type=_Envelope):
            case _Envelope("answer", int(call_id)):
                return [Answer(call_id, AnswerBody(error=problem))]
            case _Envelope("feed" | "feed_ended", int(feed_id)):
                return [FeedEnded(feed_id, None, problem)]
            case _Envelope("copy", int(call_id)):
                return [Copy(call_id, Verdict(UNREADABLE, error=problem))]
            case _Envelope(kind) if kind not in (
                "hello",
                "logged_in",
                "login_failed",
                "pong",
                "error",
                "goodbye",
            ):
                return []
        raise


def _as_text(value: object) -> str:
    """The encoder knows `Decimal` itself, but no subclass."""
    if not isinstance(value, Decimal):
        raise TypeError(f"cannot send a {type(value).__name__}")
    return str(value)


encode = msgspec.json.Encoder(enc_hook=_as_text).encode


def encode_action(action: Action) -> bytes:
    """NaN and infinity would become `null`, which the venue takes for "disarm", "all accounts" or "never"."""
    if b"null" in (text := encode(action)):
        _refuse_non_finite(action)
    return text


def _refuse_non_finite(struct: msgspec.Struct) -> None:
    for name, value in zip(struct.__struct_fields__, msgspec.structs.astuple(struct), strict=True):
        if value is None:
            continue
        if isinstance(value, float) and not math.isfinite(value):
            raise ValueError(f"`{name}` is {value}, which cannot be sent")
        if isinstance(value, msgspec.Struct):
            _refuse_non_finite(value)
