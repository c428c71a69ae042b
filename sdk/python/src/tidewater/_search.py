"""How often a spare that cannot read makes way for another gateway.

If the relays or the store are lost, none can. Each change then costs every sender a login, and leaves cancels
with no spare for a moment. So the others are tried once in a round, and then the two that are connected are
asked until the next."""

import math
import time

from ._connection import Connection

_ROUND_S = 60


class Search:
    def __init__(self, gateways: int) -> None:
        # An address may lead to several.
        self._most = max(gateways - 2, 1)
        self._began_s, self._changes = -math.inf, 0

    def dismisses(self, spare: Connection) -> bool:
        if time.monotonic() >= self._began_s + _ROUND_S:
            self._began_s, self._changes = time.monotonic(), 0
        # Many reads may fail at it together.
        is_due = self._changes < self._most and not spare.unavailable.is_set()
        self._changes += is_due
        return is_due
