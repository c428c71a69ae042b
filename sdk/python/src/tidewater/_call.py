"""How long a message may wait for room in its window.

Its key and its time for retries date from the call that sent it, whatever it then waits for. So a later
cancel-all stops it."""

import asyncio

from ._time import KEY_LIFETIME_MS
from .actions import Action, CancelAll, Prices, RetireKey, Revoke, TrafficClass

_LIFETIME_S = KEY_LIFETIME_MS / 1000
OLD_KEY_MS = KEY_LIFETIME_MS // 2


def is_never_too_late(action: Action, kind: TrafficClass | None) -> bool:
    """Such a message waits for room however long that takes, and gets a new key if its own has grown old."""
    if kind is None:
        return not isinstance(action, Prices)
    return kind == "cancel" or isinstance(action, (CancelAll, Revoke, RetireKey))


class Call:
    """One call of the program's, which may send many messages."""

    __slots__ = ("_has_waited", "_now_s", "at_s", "keeps_keys_ms")

    def __init__(self, is_list: bool = False) -> None:
        self._now_s = asyncio.get_running_loop().time
        self.at_s, self._has_waited = self._now_s(), False
        # A new key would put a message after the rest of its list, and a cancel-all would stop those orders.
        self.keeps_keys_ms = KEY_LIFETIME_MS if is_list else OLD_KEY_MS

    async def take_room(self, window: asyncio.Semaphore, limit_s: float | None) -> bool:
        """It fails if the call has had to wait, and is now older than `limit_s`."""
        self._has_waited |= window.locked()
        if limit_s is None or not self._has_waited:
            return await window.acquire()
        if self._now_s() >= (until_s := self.at_s + min(limit_s, _LIFETIME_S)):
            return False
        try:
            async with asyncio.timeout_at(until_s if window.locked() else None):
                await window.acquire()
        except TimeoutError:
            return False
        # This process may have stood still.
        if is_late := self._now_s() >= until_s:
            window.release()
        return not is_late
