"""Pages of an account's past, and of the venue's withdrawals."""

from decimal import Decimal
from typing import Generic, Literal, TypeAlias, TypedDict, TypeVar

from ._tagged import Plain
from .actions import Order
from .streams import BalanceCause, Cause
from .views import FillRow as FillRow
from .views import OrderName

T = TypeVar("T")

Lines: TypeAlias = Literal["all", "funding", "transfers"]


class Span(TypedDict, total=False):
    """Which rows to put on a page."""

    since_ms: int | None
    until_ms: int | None
    after: str | None
    """The cursor of the last row of the page before."""
    newest_first: bool
    limit: int
    """100 if left out, and 1,000 at most."""


class Page(Plain, Generic[T]):
    rows: list[T]
    more: bool
    """Ask again after the last row's cursor. A page may be short and still have more."""
    incomplete: bool
    """The span reaches into blocks that were not kept, so rows may be missing."""


class OrderState(Plain):
    type: str
    """One of "waiting", "open", "filled", "cancelled", "removed", "lapsed" and "rejected"."""
    cause: Cause | None = None
    reason: str | None = None


class OrderRow(Plain):
    cursor: str
    time_ms: int
    name: OrderName
    order: Order | None
    """`None` if it named a market that does not exist."""
    filled: Decimal
    status: OrderState


class LedgerRow(Plain):
    cursor: str
    time_ms: int
    account: int
    amount: Decimal
    balance: Decimal
    cause: BalanceCause


class Certificate(Plain):
    """For consecutive batches of one lane, which one anchor ordered."""

    worker: str
    incarnation: str
    lane: str
    first_batch: int
    last_batch: int
    digest: str
    anchor: int
    height: int
    replicas: list[int]
    """The four that had them on disk."""


class KeyCertificate(Plain):
    certificate: Certificate
    batch: int
    gateway: int
    stamp_ms: int
    """When the message reached that gateway, by the venue's clock."""
