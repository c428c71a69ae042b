"""What subscriptions deliver: one update for each block that holds something for the topic."""

from decimal import Decimal
from typing import TypeAlias
from uuid import UUID

from . import views
from ._tagged import Plain, Tagged
from .actions import Action, Order, Side
from .market import Ticker
from .outcomes import Details, Effect


class Ran(Tagged):
    """A message ran. The fills and removals that it caused come before this."""

    sender: int
    key: UUID
    action: Action | None
    """`None` if it named a market that does not exist, or is newer than this SDK."""
    account: int | None
    effect: Effect


class Duplicate(Tagged):
    sender: int
    key: UUID


class Expired(Tagged):
    sender: int
    key: UUID


class Fill(Tagged):
    fill: views.Fill


class Cause(Plain):
    type: str
    """A word such as "replaced", "revoked" or "margin"."""
    by: UUID | None = None
    """The order that replaced it."""


class Removed(Tagged):
    """A resting order left the book, other than by filling or by a cancel of that one order."""

    order: views.OrderName
    account: int
    market: str
    size: Decimal
    cause: Cause


class Level(Tagged):
    market: str
    side: Side
    price: Decimal
    size: Decimal


class Funding(Tagged):
    market: str
    per_lot: Decimal


class Insurance(Tagged):
    account: int
    amount: Decimal


class IsolatedMargin(Tagged):
    """An isolated position's margin has changed. `moved` came from the rest of its account."""

    account: int
    market: str
    moved: Decimal
    margin: Decimal


class Mark(Tagged):
    """The mark at which a position is liquidated. Its fill is the next record."""

    market: str
    price: Decimal


class BalanceCause(Plain):
    type: str
    """A word such as "deposit", "trade", "funding" or "penalty". It decides which fields are set."""
    number: int | None = None
    market: str | None = None
    profit: Decimal | None = None
    size: Decimal | None = None
    rate_ppb: int | None = None
    other: int | None = None
    """The other account of a transfer."""


class Balance(Tagged):
    """An account's balance changed by `amount`, to `balance`. Every change has one of these."""

    account: int
    amount: Decimal
    balance: Decimal
    cause: BalanceCause


class FundingRate(Tagged):
    """Longs owe shorts this many billionths of their positions' value at `price`."""

    market: str
    rate_ppb: int
    price: Decimal


class Capacity(Tagged):
    """The cost a second that the machines were found to carry, or None once they set no limit."""

    per_s: int | None = None


class Reduced(Tagged):
    """A resting reduce-only order lost this much of its size, since the position no longer backs it."""

    order: views.OrderName
    account: int
    market: str
    size: Decimal


class Sweep(Tagged):
    """All that rested in this scope when it began is dead. `pending` of those have yet to be `Removed`."""

    sender: int | None
    account: int | None
    market: str | None
    cause: Cause
    pending: int


class Quoted(Tagged):
    """A mass quote put an order on the book, or else was told why not."""

    name: views.OrderName
    order: Order
    rejection: str | None


class Fired(Tagged):
    """A stop fired, and ran as `order`. Its fills come before this."""

    name: views.OrderName
    order: Order
    effect: Effect
    waits_again: bool
    """What it has not filled is a waiting stop again."""
    withheld: Decimal
    """What its grant's largest order kept out of `order`."""


class Labelled(Tagged):
    """An order's label, its own or inherited. Its `Ran` follows."""

    order: views.OrderName
    account: int
    label: str


class Detail(Tagged):
    """A number behind the outcome of a message, whose `Ran` follows."""

    message: views.OrderName
    details: Details


class Breach(Tagged):
    """An agent has reached its loss limit. The removal of its orders follows."""

    breach: views.Breach


class Closed(Tagged):
    """The venue closed some of a position, by the fills before this. It tries again for what is `left`."""

    account: int
    market: str
    agent: int | None
    """Whose breach or revocation it follows."""
    filled: Decimal
    left: Decimal


Record: TypeAlias = (
    Ran | Duplicate | Expired | Fill | Removed | Level | Funding | Insurance | Balance | FundingRate
    | Reduced | Sweep | Quoted | Labelled | Detail | Capacity | IsolatedMargin | Fired | Mark
    | Breach | Closed
)  # fmt: skip


class WholeBlock(Plain):
    header: views.Header
    records: list[Record]


class Quantity(Plain):
    side: Side
    price: Decimal
    size: Decimal


class Header(Tagged):
    header: views.Header


class Block(Tagged):
    block: WholeBlock


class BookSnapshot(Tagged):
    """Replaces all that is known of the book."""

    book: views.Book


class Levels(Tagged):
    """The new size at each changed price. 0 means that the level is gone."""

    market: str
    levels: list[Quantity]


class Trades(Tagged):
    """Each trade's side is its taker's."""

    market: str
    trades: list[Quantity]


class Account(Tagged):
    records: list[Record]


class Tickers(Tagged):
    """At first all that are followed, and then those that have changed."""

    tickers: list[Ticker]


class Fills(Tagged):
    fills: list[views.FillRow]


class Margin(Tagged):
    margin: views.Margin


Update: TypeAlias = Header | Block | BookSnapshot | Levels | Trades | Account | Tickers | Fills | Margin
