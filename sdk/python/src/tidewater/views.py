"""The venue's state, as queries return it."""

from decimal import Decimal
from uuid import UUID

from msgspec import Struct

from .actions import MarketSpec, PerClass, Side


class Market(Struct):
    id: int
    spec: MarketSpec
    mark: Decimal
    halted: bool
    stale: bool
    """The oracle's price is too old, so the market takes cancels only."""
    open_interest: Decimal


class Level(Struct):
    price: Decimal
    size: Decimal


class Book(Struct):
    """Levels from the best price outwards."""

    market: str
    height: int
    bids: list[Level]
    asks: list[Level]


class Position(Struct):
    """`size` and `cost` are negative for a short."""

    market: str
    size: Decimal
    cost: Decimal


class Authority(Struct):
    """A grant that stands. No `markets` means all of them."""

    agent: int
    markets: list[str]
    expires_ms: int | None


class Account(Struct):
    id: int
    owner: int
    height: int
    balance: Decimal
    equity: Decimal
    initial_margin: Decimal
    maintenance_margin: Decimal
    open_orders: int
    positions: list[Position]
    grants: list[Authority]


class OrderName(Struct):
    sender: int
    key: UUID


class OpenOrder(Struct):
    order: OrderName
    market: str
    side: Side
    price: Decimal
    remaining: Decimal
    reduce_only: bool


class Party(Struct):
    account: int
    order: OrderName | None
    fee: Decimal


class Fill(Struct):
    """`maker` or `taker` is `None` where that is somebody else."""

    market: str
    price: Decimal
    size: Decimal
    taker_side: Side
    maker: Party | None
    taker: Party | None


class FillAt(Struct):
    height: int
    fill: Fill


class Header(Struct):
    height: int
    time_ms: int
    hash: str
    parent: str
    body: str
    state: str
    executed: int
    duplicates: int


class Weight(Struct):
    holder: int
    weight: int


class Policy(Struct):
    capacity: int
    budgets: PerClass
    weights: list[Weight]
