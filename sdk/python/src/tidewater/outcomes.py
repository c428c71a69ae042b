"""What becomes of a message."""

from decimal import Decimal
from typing import TypeAlias

from ._tagged import Plain, Tagged
from .actions import TrafficClass


class Placed(Tagged):
    market: str
    filled: Decimal
    resting: Decimal


class Cancelled(Tagged):
    market: str | None
    """`None` if the order had not run yet, and now never will."""
    size: Decimal


class Swept(Tagged):
    """A cancel-all or a revocation took this many orders off the books."""

    orders: int


class Registered(Tagged):
    sender: int


class Opened(Tagged):
    account: int


class Listed(Tagged):
    market_id: int


class Done(Tagged):
    pass


class Rejected(Tagged):
    """The engine ran the message and said no. `reason` is a word such as "margin" or "would_take"."""

    reason: str
    message: str


class PartlyPriced(Tagged):
    """The oracle's prices were taken, except for `refused` of them. The outcome's details list them."""

    refused: int
    market_id: int
    market: str | None
    reason: str
    message: str


class Quoted(Tagged):
    """A mass quote ran. These are the slots that now hold an order."""

    bids: list[int]
    asks: list[int]


class Unknown(Tagged):
    """The message ran, with an effect that is newer than this SDK."""


Effect: TypeAlias = (
    Placed | Cancelled | Swept | Registered | Opened | Listed | Done | Rejected | PartlyPriced | Quoted
    | Unknown
)  # fmt: skip


class RefusedPrice(Plain):
    market: str | None
    reason: str
    message: str
    place: int = 0
    """Among the message's symbols, when those are sorted."""


class Details(Plain):
    """The numbers behind an outcome. Each is set only where it applies."""

    average_price: Decimal | None = None
    """Of what an order took at once."""
    value: Decimal | None = None
    fee: Decimal | None = None
    lowest_price: Decimal | None = None
    """With `highest_price`, the band that an order was outside."""
    highest_price: Decimal | None = None
    margin_lacking: Decimal | None = None
    refused_prices: tuple[RefusedPrice, ...] = ()
    cost: int | None = None
    """What the message used of its share, if that is more than its list price."""
    cut: bool = False
    """The take ran out of its holder's share, and what it had not filled was dropped."""


class Outcome(Plain):
    """Final, replicated and the same from every gateway."""

    height: int
    effect: Effect
    details: Details | None = None

    def lacks_details(self, may_be_retry: bool = True) -> bool:
        """Whether it has numbers that did not come with it, as a retry's do not."""
        match self.effect:
            case _ if self.details:
                return False
            case Placed(filled=filled, resting=resting):
                # One that did nothing may have been cut. Most were not, and their first copy would know.
                return filled > 0 or (may_be_retry and resting == 0)
            case Rejected(reason):
                return reason in ("margin", "price_band", "overloaded")
        return isinstance(self.effect, PartlyPriced)


class Ran(Tagged):
    outcome: Outcome


class Committed(Tagged):
    """The key runs when its block is sealed."""


class Unseen(Tagged):
    """Not seen so far. The key may still run."""


class NeverRan(Tagged):
    """The key's deadline has passed, and no message of this sender ran with it or ever will. That says
    nothing of another sender's key, such as an agent's: the account's order history has those."""


class TooOld(Tagged):
    """The key is older than the history that the venue keeps."""


Fate: TypeAlias = Ran | Committed | Unseen | NeverRan | TooOld


class Throttle(Plain, rename={"traffic_class": "class"}):
    traffic_class: TrafficClass
    rate_per_s: int
    retry_after_ms: int


class Problem(Plain):
    """Why a gateway said no. `code` is a word such as "throttled", "invalid" or "forbidden"."""

    code: str
    message: str
    throttle: Throttle | None = None
