"""What a sender can ask the venue to do. Prices, sizes and money are `Decimal`s, and are never rounded."""

from decimal import Decimal
from typing import Literal, TypeAlias
from uuid import UUID

from msgspec import UNSET, UnsetType

from ._tagged import Plain, Tagged

Side: TypeAlias = Literal["buy", "sell"]
TimeInForce: TypeAlias = Literal[
    "good_till_cancelled", "post_only", "immediate_or_cancel", "fill_or_kill", "market"
]
SelfTrade: TypeAlias = Literal["cancel_resting", "cancel_incoming", "cancel_both"]
OnBreach: TypeAlias = Literal["close", "freeze"]
TrafficClass: TypeAlias = Literal["exit", "cancel", "make", "take"]
Role: TypeAlias = Literal["halts", "markets", "customers", "money"]


class _Tiny(Decimal):
    """Under a millionth, where a `Decimal` prints an exponent however it was made."""

    def __str__(self) -> str:
        return format(self, "f")


def _plain(value: Decimal) -> Decimal:
    """The same number without an exponent, which `normalize()` and division can leave."""
    if isinstance(value, float):
        raise TypeError(f"{value!r} is a float, which is not exact: use a Decimal")
    plain = Decimal(format(Decimal(value), "f"))
    return _Tiny(plain) if "E" in str(plain) else plain


class Trigger(Plain):
    """An order that has one waits off the book until the mark reaches `price`."""

    kind: Literal["stop", "take_profit"]
    """A stop to sell fires when the mark falls, and a take-profit when it rises. A buy is the reverse."""
    price: Decimal
    entry: UUID | None = None
    """It cannot fire before this order's first fill, and ends if that order ends with none."""
    pair: UUID | None = None
    """Another stop, or an order. Once either has filled, the other is removed."""
    whole_position: bool = False
    """Its size is that of the position when it fires. The order's own size must be 0."""

    def __post_init__(self) -> None:
        self.price = _plain(self.price)


class Order(Plain):
    account: int
    market: str
    side: Side
    size: Decimal
    price: Decimal | None = None
    time_in_force: TimeInForce = "good_till_cancelled"
    max_slippage_bps: int | None = None
    """In place of `price`, when `time_in_force` is "market"."""
    reduce_only: bool = False
    self_trade: SelfTrade = "cancel_resting"
    deadline_ms: int | None = None
    """If it has not run by this time, by the venue's clock, it is rejected. Once it rests, it stays."""
    label: str | None = None
    """Your own name for it, of up to 36 bytes. Left out, it is that of the order which this one replaces."""
    trigger: Trigger | UnsetType | None = UNSET
    """Makes it a stop or a take-profit, whose effect is `Done`."""
    expires_ms: int | UnsetType | None = UNSET
    """It is removed once the venue's clock has passed this time."""

    def __post_init__(self) -> None:
        self.size = _plain(self.size)
        if self.price is not None:
            self.price = _plain(self.price)


class Place(Tagged):
    """Places an order, which is named by this message's key."""

    order: Order


class Cancel(Tagged):
    """Cancels the sender's order with this key, or else its agent's, even one that has not arrived yet."""

    order: UUID


class Replace(Tagged):
    """Cancels `old` and places `order` under this message's key."""

    old: UUID
    order: Order


class Amend(Tagged):
    """Like `Replace`, but the new order's size includes all that `old` has filled."""

    old: UUID
    order: Order


class OrderName(Plain):
    sender: int
    key: UUID


class CancelMany(Tagged):
    """Cancels each of these that is the sender's own, or on an account that it owns."""

    orders: list[OrderName]


class CancelLabel(Tagged):
    """Cancels the sender's orders that have this label, and stops those on their way with smaller keys."""

    label: str


class FenceLabel(Tagged):
    """Stops the sender's orders with this label that have smaller keys and have not run, and no others."""

    account: int
    label: str


class Slot(Plain):
    """A size of 0 leaves the slot empty."""

    price: Decimal
    size: Decimal

    def __post_init__(self) -> None:
        self.price, self.size = _plain(self.price), _plain(self.size)


class Ladder(Plain):
    account: int
    market: str
    bids: list[Slot]
    asks: list[Slot]


class Quote(Tagged):
    """Sets all of the sender's quotes on one account in one market."""

    ladder: Ladder


class Protection(Plain):
    """The sender's orders are pulled once they have filled, as makers, for `limit` within `window_ms`."""

    limit: Decimal
    window_ms: int

    def __post_init__(self) -> None:
        self.limit = _plain(self.limit)


class Protect(Tagged):
    """Sets market-maker protection, and lets the sender quote again after it tripped. `None` turns it off."""

    protection: Protection | None


class CancelAll(Tagged):
    """Cancels the sender's resting orders, and earlier ones on their way.

    On an `account` that it owns, its agents' too, or `agent`'s.
    """

    account: int | None = None
    market: str | None = None
    agent: int | None = None


class DeadMan(Tagged):
    """Cancels all of the sender's orders once the venue's clock passes `at_ms`. `None` disarms it."""

    at_ms: int | None
    client: int | UnsetType | None = UNSET
    """A number that names a switch of this client's own. With none, `at_ms=None` disarms all of them."""


class Limits(Plain):
    """What an agent's orders must stay within. Values are taken at the mark."""

    max_order_value: Decimal | None = None
    max_position_value: Decimal | None = None
    max_distance_bps: int | None = None

    def __post_init__(self) -> None:
        self.max_order_value, self.max_position_value = (
            None if value is None else _plain(value)
            for value in (self.max_order_value, self.max_position_value)
        )


class Budget(Plain):
    """What an agent may put at risk over all of its markets. It counts the whole account, whoever traded."""

    max_total_value: Decimal | None = None
    """Of the positions, if the open orders on each one's worse side filled."""
    max_loss: Decimal | None = None
    """The most that equity may fall from its highest in the last 24 hours, net of transfers."""
    on_breach: OnBreach | None = None
    """The venue closes the positions by default. With "freeze" they stay, and losses can go on."""
    max_slippage_bps: int | None = None
    """How far from the mark they may be closed: 100 by default."""

    def __post_init__(self) -> None:
        self.max_total_value, self.max_loss = (
            None if value is None else _plain(value) for value in (self.max_total_value, self.max_loss)
        )


# An older gateway refuses a field that it does not know, even if that is null.
class Grant(Tagged, omit_defaults=True):
    """Lets `agent` trade `account` from the next block on. No `markets` means all of them."""

    account: int
    agent: int
    markets: tuple[str, ...] = ()
    expires_ms: int | None = None
    limits: Limits | None = None
    budget: Budget | None = None
    may_set_leverage: bool = False
    """Lets the agent change the account's leverage and margin mode."""


class Close(Plain):
    max_slippage_bps: int | None = None
    """How far from the mark: 100 by default, and a supervisor may not allow more."""


class Revoke(Tagged, omit_defaults=True):
    """Ends a grant, and cancels the agent's orders on the account in the same block."""

    account: int
    agent: int
    close: Close | None = None
    """Has the venue close the positions in the grant's markets too."""


class LiftBreach(Tagged):
    """Lets an agent trade again after it reached its loss limit, and counts losses afresh."""

    account: int
    agent: int


class ClosePositions(Tagged):
    """Has the venue close positions, for an owner or a supervisor. No `markets` means all of them."""

    account: int
    markets: tuple[str, ...] = ()
    max_slippage_bps: int | None = None


class AddAccount(Tagged):
    """Opens another account, with no money, for a holder that owns one."""


class PreventSelfTrades(Tagged):
    """Says whether all of the sender's accounts count as one for self-trade prevention."""

    across_accounts: bool


class Transfer(Tagged, rename={"source": "from", "target": "to"}):
    """Moves money between two of the sender's accounts."""

    source: int
    target: int
    amount: Decimal

    def __post_init__(self) -> None:
        self.amount = _plain(self.amount)


class Signer(Plain):
    address: str
    name: str | None = None
    expires_ms: int | None = None


class SetSigner(Tagged):
    """A gateway sends it for a link, when the link's wallet approves an agent."""

    signer: Signer


class MintAgent(Tagged):
    """Registers an agent key that draws on the sender's own share. `SigningKey.mint` makes one."""

    public_key: str
    proof: str


class _Payment(Tagged, kw_only=True):
    amount: Decimal

    def __post_init__(self) -> None:
        self.amount = _plain(self.amount)


class Withdraw(_Payment):
    account: int


class GrantSupervisor(Tagged):
    """Lets `agent` not trade, but read the account, cancel its orders, close positions and revoke agents."""

    account: int
    agent: int


class SetLeverage(Tagged):
    """No `leverage` is the market's greatest. An `isolated` position can lose only its own margin."""

    account: int
    market: str
    leverage: int | None
    isolated: bool


class MoveMargin(Tagged):
    """Adds margin to an isolated position, or takes it back if `amount` is negative."""

    account: int
    market: str
    amount: Decimal

    def __post_init__(self) -> None:
        self.amount = _plain(self.amount)


class Prices(Tagged):
    """Oracle only."""

    prices: dict[str, Decimal]

    def __post_init__(self) -> None:
        self.prices = {market: _plain(price) for market, price in self.prices.items()}


class Onboard(Tagged):
    """Operator only, as are all that follow. Registers a sender as a holder of its own."""

    public_key: str
    weight: int = 1


class OpenAccount(Tagged):
    owner: int
    deposit: Decimal

    def __post_init__(self) -> None:
        self.deposit = _plain(self.deposit)


class Deposit(_Payment):
    """Credits again under each new key. `Admin("credit", ...)` has a reference, and credits once."""

    account: int


class FundInsurance(_Payment):
    """Credits again under each new key. `Admin("fund_insurance", ...)` has a reference, and credits once."""


class MarketSpec(Plain):
    symbol: str
    tick: Decimal
    lot: Decimal
    min_size: Decimal
    band_bps: int
    max_leverage: int
    maker_fee_ppm: int
    taker_fee_ppm: int
    first_price: Decimal

    def __post_init__(self) -> None:
        self.tick, self.lot = _plain(self.tick), _plain(self.lot)
        self.min_size, self.first_price = _plain(self.min_size), _plain(self.first_price)


class ListMarket(Tagged):
    spec: MarketSpec


class Halt(Tagged):
    market: str


class Resume(Tagged):
    market: str


class ReduceOnly(Tagged):
    """Until `Resume` or `Halt`, the market takes only orders that close."""

    market: str


class Tier(Plain):
    """A position of a size over `above` has at most this leverage, on all of it."""

    above: Decimal
    max_leverage: int

    def __post_init__(self) -> None:
        self.above = _plain(self.above)


class SetTiers(Tagged):
    market: str
    tiers: list[Tier]


class FeeRates(Plain):
    """An account pays the lesser of its owner's and the market's."""

    maker_fee_ppm: int
    taker_fee_ppm: int


class SetFees(Tagged):
    holder: int
    rates: FeeRates | None


class SetWeight(Tagged):
    holder: int
    weight: int


class SetCapacity(Tagged):
    per_second: int


class PerClass(Plain):
    exit: int
    cancel: int
    make: int
    take: int


class SetBudgets(Tagged):
    """Each class's guaranteed percentage of capacity. They sum to 100."""

    budgets: PerClass


class StopTrading(Tagged):
    """Stops all orders, liquidations and withdrawals. Cancels still run."""


class StartTrading(Tagged):
    pass


class SetClock(Tagged):
    """Says that the replicas' wall clocks are right. The venue's leaps forward to them, or slows for them."""


class Reopen(Tagged):
    """Rejects orders that would take liquidity for this long from now. 0 ends a reopening."""

    in_ms: int = 0


class Terms(Plain):
    """Changes to a market's terms. `None` leaves a term as it is."""

    min_size: Decimal | None = None
    band_bps: int | None = None
    max_leverage: int | None = None
    maker_fee_ppm: int | None = None
    taker_fee_ppm: int | None = None
    max_open_interest: Decimal | None = None
    cover: Decimal | None = None

    def __post_init__(self) -> None:
        for name in ("min_size", "max_open_interest", "cover"):
            if (value := getattr(self, name)) is not None:
                setattr(self, name, _plain(value))


class SetTerms(Tagged):
    market: str
    terms: Terms


class Delist(Tagged):
    """Closes a market for good, and settles its positions at `price`, or else at the mark."""

    market: str
    price: Decimal | None = None

    def __post_init__(self) -> None:
        self.price = None if self.price is None else _plain(self.price)


class RetireKey(Tagged):
    """Ends a minted key for good: it loses its orders and its logins. For its minter and the operator."""

    agent: int


class Admin(Tagged):
    """The operator's dealings with customers. The JSON API's manual says which fields each command takes."""

    command: Literal[
        "replace_key",
        "freeze",
        "enrol",
        "credit",
        "reverse",
        "pay_fees",
        "restrict",
        "disconnect",
        "open_account",
        "fund_insurance",
        "add_oracle",
        "remove_oracle",
        "set_operator_key",
        "remove_operator_key",
        "drop_proposal",
        "recall_payment",
        "recall_stop",
    ]
    sender: int | UnsetType = UNSET
    holder: int | UnsetType = UNSET
    owner: int | UnsetType = UNSET
    account: int | UnsetType = UNSET
    public_key: str | UnsetType = UNSET
    weight: int | UnsetType = UNSET
    deposit: Decimal | UnsetType = UNSET
    amount: Decimal | UnsetType = UNSET
    reference: str | UnsetType = UNSET
    frozen: bool | UnsetType = UNSET
    to_insurance: bool | UnsetType = UNSET
    per_second: int | UnsetType | None = UNSET
    oracle: int | UnsetType = UNSET
    name: str | UnsetType = UNSET
    roles: list[Role] | UnsetType = UNSET
    daily_limit: Decimal | UnsetType = UNSET
    id: str | UnsetType = UNSET
    order: UUID | UnsetType = UNSET

    def __post_init__(self) -> None:
        self.deposit = UNSET if self.deposit is UNSET else _plain(self.deposit)
        self.amount = UNSET if self.amount is UNSET else _plain(self.amount)
        self.daily_limit = UNSET if self.daily_limit is UNSET else _plain(self.daily_limit)


Action: TypeAlias = (
    Place | Cancel | Replace | CancelAll | DeadMan | Grant | Revoke | MintAgent | Withdraw | Prices
    | Onboard | OpenAccount | Deposit | FundInsurance | ListMarket | Halt | Resume | SetWeight
    | SetCapacity | SetBudgets | StopTrading | StartTrading | Reopen | SetTerms | Delist | RetireKey | Admin
    | SetLeverage | MoveMargin | ReduceOnly | SetTiers | GrantSupervisor | SetFees
    | SetClock | SetSigner | PreventSelfTrades | LiftBreach | ClosePositions
    | Amend | CancelMany | Quote | Protect | CancelLabel | FenceLabel | AddAccount | Transfer
)  # fmt: skip


def traffic_class(action: Action) -> TrafficClass | None:
    """The budget that an action draws on. The oracle's and the operator's draw on none."""
    match action:
        case Cancel() | CancelMany() | CancelLabel() | FenceLabel():
            return "cancel"
        case Quote(ladder):
            return "make" if any(slot.size for slot in ladder.bids + ladder.asks) else "cancel"
        case Place() | Replace() | Amend():
            spelling = action.order.time_in_force.lower().replace("-", "_")
            return "make" if spelling in ("post_only", "alo") and not action.order.trigger else "take"
        case Revoke() | RetireKey() | CancelAll() | DeadMan() | Protect():
            return "exit"
        case SetLeverage() | MoveMargin() | GrantSupervisor() | PreventSelfTrades() | LiftBreach():
            return "take"
        case Grant() | MintAgent() | Withdraw() | AddAccount() | Transfer() | SetSigner() | ClosePositions():
            return "take"
    return None
