"""The async SDK of a Tidewater venue.

A `Client` keeps a WebSocket up, and a second while its orders may rest, moving to another gateway when its
own fails. Any number of `Sender`s log in on it. Each message is retried under the same key until it has
exactly one fate: an `Outcome`, or a `Failure`.
"""

from . import actions, market, outcomes, past, streams, views
from ._client import Client
from ._keys import SigningKey
from ._options import Options
from ._reader import Reader
from ._sender import Pending, Sender
from ._subscription import Subscription
from .actions import (
    AddAccount,
    Amend,
    Budget,
    Cancel,
    CancelAll,
    CancelLabel,
    CancelMany,
    Close,
    ClosePositions,
    DeadMan,
    Grant,
    LiftBreach,
    MoveMargin,
    Order,
    Place,
    Protect,
    Quote,
    Replace,
    Revoke,
    SetLeverage,
    Transfer,
    Trigger,
)
from .errors import (
    Expired,
    Failure,
    FateUnknown,
    KeyReused,
    LoginFailed,
    QueryFailed,
    Refused,
    TidewaterError,
    Unreachable,
)
from .outcomes import Outcome

__all__ = [
    "AddAccount",
    "Amend",
    "Budget",
    "Cancel",
    "CancelAll",
    "CancelLabel",
    "CancelMany",
    "Client",
    "Close",
    "ClosePositions",
    "DeadMan",
    "Expired",
    "Failure",
    "FateUnknown",
    "Grant",
    "KeyReused",
    "LiftBreach",
    "LoginFailed",
    "MoveMargin",
    "Options",
    "Order",
    "Outcome",
    "Pending",
    "Place",
    "Protect",
    "QueryFailed",
    "Quote",
    "Reader",
    "Refused",
    "Replace",
    "Revoke",
    "Sender",
    "SetLeverage",
    "SigningKey",
    "Subscription",
    "TidewaterError",
    "Transfer",
    "Trigger",
    "Unreachable",
    "actions",
    "market",
    "outcomes",
    "past",
    "streams",
    "views",
]
