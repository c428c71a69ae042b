"""The venue's state, as queries return it."""

from decimal import Decimal

from ._tagged import Plain
from .actions import Action, Budget, Limits, MarketSpec, OnBreach, Order, PerClass, Role, Side, Tier
from .actions import OrderName as OrderName


class Market(Plain):
    id: int
    spec: MarketSpec
    mark: Decimal
    halted: bool
    """The market is halted or delisted."""
    stale: bool
    """The oracle's price is too old, so the market takes cancels only."""
    open_interest: Decimal
    delisted: bool | None = None
    """The market is closed for good. An audit does not say."""
    reduce_only: bool | None = None
    tiers: list[Tier] | None = None


class Level(Plain):
    price: Decimal
    size: Decimal


class Book(Plain):
    """Levels from the best price outwards."""

    market: str
    height: int
    bids: list[Level]
    asks: list[Level]


class Position(Plain):
    """`size` and `cost` are negative for a short."""

    market: str
    size: Decimal
    cost: Decimal


class Authority(Plain):
    """A grant that stands. No `markets` means all of them."""

    agent: int
    markets: list[str]
    expires_ms: int | None
    supervisor: bool = False
    """The agent cannot trade, but may cancel any order and revoke other agents."""


class Breach(Plain):
    """An account's loss has reached an agent's limit."""

    account: int
    agent: int
    time_ms: int
    loss: Decimal
    max_loss: Decimal
    on_breach: OnBreach


class FullGrant(Plain):
    """A grant in force, and how much of its budget is used. No `markets` means all of them."""

    account: int
    agent: int
    markets: list[str]
    expires_ms: int | None
    supervisor: bool
    may_set_leverage: bool
    limits: Limits
    budget: Budget
    total_value: Decimal
    """What counts towards `budget.max_total_value`."""
    loss: Decimal | None
    """What counts towards `budget.max_loss`, if there is one."""
    breach: Breach | None
    """Until the owner lifts it, the agent may send only reduce-only orders."""
    closing: list[str]
    """The markets in which the venue has yet to close the positions, after that breach."""


class Account(Plain):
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


class PositionMargin(Position):
    entry_price: Decimal | None
    mark: Decimal
    open_profit: Decimal
    liquidation_price: Decimal | None
    """The last mark at which it has its maintenance margin, if other marks stand still."""
    leverage: int
    initial_margin: Decimal
    maintenance_margin: Decimal
    isolated_margin: Decimal | None
    """If it is isolated, the part of the balance that is its own."""


class FillRow(Plain):
    cursor: str
    """Also the trade's id, which both sides share."""
    time_ms: int
    market: str
    side: Side
    price: Decimal
    size: Decimal
    maker: bool
    kind: str
    order: OrderName | None
    fee: Decimal
    profit: Decimal | None
    """Realised, before the fee."""


class Margin(Plain):
    """The equity and margins leave out the isolated positions, but not their orders."""

    account: int
    height: int
    balance: Decimal
    equity: Decimal
    initial_margin: Decimal
    maintenance_margin: Decimal
    withdrawable: Decimal
    positions: list[PositionMargin]
    """Each market with a position, a chosen leverage or isolation."""


class OpenOrder(Plain):
    order: OrderName
    market: str
    side: Side
    price: Decimal
    remaining: Decimal
    reduce_only: bool
    label: str | None = None
    expires_ms: int | None = None


class WaitingStop(Plain):
    name: OrderName
    order: Order
    """With the size that is left."""
    awaits_entry: bool
    filled: Decimal
    """By earlier firings."""


class AccountSummary(Plain):
    id: int
    balance: Decimal
    equity: Decimal


class Party(Plain):
    account: int
    order: OrderName | None
    fee: Decimal


class Fill(Plain):
    """`maker` or `taker` is `None` where that is somebody else."""

    market: str
    price: Decimal
    size: Decimal
    taker_side: Side
    maker: Party | None
    taker: Party | None


class FillAt(Plain):
    height: int
    fill: Fill


class Header(Plain):
    height: int
    time_ms: int
    hash: str
    parent: str
    body: str
    state: str
    executed: int
    duplicates: int


class Weight(Plain):
    holder: int
    weight: int


class Policy(Plain):
    capacity: int
    budgets: PerClass
    weights: list[Weight]


class ClassUsage(Plain, rename={"traffic_class": "class"}):
    traffic_class: str
    limited: bool
    """Whether the holder is now held to its share."""
    share_per_s: int
    offered_per_s: int
    cost_percent: int
    """What its messages have lately cost, as a percentage of their list price."""

    @property
    def left_per_s(self) -> int:
        """A message beyond this may be throttled, and is then told when to retry."""
        return max(0, self.share_per_s - self.offered_per_s)


class Usage(Plain):
    """Rates are in cost a second. The capacity is below the ceiling while the machines carry less."""

    capacity_per_s: int
    ceiling_per_s: int
    classes: list[ClassUsage]


class Status(Plain):
    """Whether an order can run now, and if not, why."""

    height: int
    time_ms: int
    stopped: bool
    disks_full: bool
    reopening_until_ms: int | None
    markets: int
    halted: list[str]
    stale: list[str]
    insurance: Decimal
    fees: Decimal
    negative_equity: int


class MarketRisk(Plain):
    """Rates are billionths of a position's value, which longs pay shorts. Margins are those of one lot."""

    market: str
    funding_rate_ppb: int
    funded_at_ms: int
    next_funding_rate_ppb: int
    pending_price: Decimal | None
    initial_margin: Decimal
    maintenance_margin: Decimal
    max_open_interest: Decimal
    cover: Decimal
    delisted: bool


class OperatorKey(Plain):
    sender: int
    name: str
    public_key: str
    roles: list[Role]
    daily_limit: Decimal
    """What it may move in any 24 hours with no second key."""
    used_today: Decimal
    removed: bool


class Proposal(Plain):
    """A payment that runs once another key executes the same `action`."""

    id: str
    by: int
    expires_ms: int
    action: Action
