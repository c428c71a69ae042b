"""The parts of the replay's model: resting orders, grants, and what cancels have ruled out."""

from dataclasses import dataclass

from audit.client.keys import OPERATOR
from audit.history import Name

ANY_KEY = b"\xff"


@dataclass
class Resting:
    account: int
    market: int
    side: str
    price: int
    size: int
    queued_s: tuple[float, float]
    """It got its place in the queue between these times."""
    is_cut: bool = False


@dataclass
class Scope:
    """What a sweep covers. `None` is any."""

    below: bytes
    sender: int | None
    account: int | None
    market: int | None

    def covers(self, name: Name, account: int, market: int) -> bool:
        return (
            name[1] < self.below
            and self.sender in (None, name[0])
            and self.account in (None, account)
            and self.market in (None, market)
        )


@dataclass
class Grant:
    markets: list[int]
    expires: int | None


class Cancels:
    """The orders that a cancel has named, whether or not they had arrived."""

    def __init__(self, owners: dict[int, int]) -> None:
        self._owners = owners
        self._named: set[tuple[int, int | None, bytes]] = set()

    def entitled(self, name: Name, account: int) -> tuple[int, ...]:
        return name[0], self._owners[account], OPERATOR

    def add(self, canceller: int, sender: int | None, key: bytes) -> None:
        """With no sender, it names any order of that key. The audit never shares keys."""
        self._named.add((canceller, sender, key))

    def covers(self, name: Name, account: int) -> bool:
        return any(
            (canceller, sender, name[1]) in self._named
            for canceller in self.entitled(name, account)
            for sender in (None, name[0])
        )
