"""The venue's clock, the keys made from it, and the waits between retries."""

import itertools
import random
import secrets
import time
from collections.abc import Iterator
from uuid import UUID

KEY_LIFETIME_MS = 10_000
KEY_FUTURE_MS = 1_000
# Keys take the local clock while it is this near the venue's, so that the keys of two processes on one
# host stay in order. A cancel-all relies on that order.
_TOLERANCE_MS = KEY_FUTURE_MS // 2
# Keys that are ahead of the venue by up to this much are kept, and retried until it takes them.
_MOST_AHEAD_MS = KEY_LIFETIME_MS // 2
# More messages than a client can send while their keys last.
_RESERVED_KEYS = 1 << 28
_VERSION_AND_VARIANT = 0x7 << 76 | 0b10 << 62


def created_ms(key: UUID) -> int:
    return key.int >> 80


def _local_lead_ms() -> int:
    return (time.time_ns() - time.monotonic_ns()) // 1_000_000


class Clock:
    def __init__(self) -> None:
        self._height = 0
        self._bounds_ms: tuple[int, int] | None = None
        """The venue's time less the monotonic clock lies between these."""
        self._local_lead_ms = float("inf")
        """The local clock less the monotonic one, at the last reading."""
        self._last_key = 0

    def observe(self, height: int, time_ms: int, round_trip_s: float) -> None:
        """Takes a gateway's reading, which may be as old as the round trip that fetched it. One without a
        newer block comes from a stopped clock."""
        if height > self._height:
            self._height, self._local_lead_ms = height, _local_lead_ms()
            least = time_ms - time.monotonic_ns() // 1_000_000
            most = least + int(round_trip_s * 1000)
            low, high = self._bounds_ms or (least, most)
            self._bounds_ms = (min(max(low, least), most), min(max(high, least), most))

    def is_set(self) -> bool:
        return self._bounds_ms is not None

    def has_leapt(self) -> bool:
        """The local clock was set forward, or this machine has slept. Only a gateway knows which."""
        return _local_lead_ms() > self._local_lead_ms + KEY_LIFETIME_MS // 2

    def now_ms(self) -> int:
        """The local clock, moved as little as the bounds allow."""
        local, low, high = self._read_ms()
        return min(max(local, low), high)

    def age_ms(self, key: UUID) -> int:
        return self.now_ms() - created_ms(key)

    def _read_ms(self) -> tuple[int, int, int]:
        """The local clock, and the bounds of the venue's."""
        local, monotonic = time.time_ns() // 1_000_000, time.monotonic_ns() // 1_000_000
        if self._bounds_ms is None:
            return local, local, local
        return local, self._bounds_ms[0] + monotonic, self._bounds_ms[1] + monotonic

    def fresh_key(self) -> UUID:
        """A UUIDv7 above every earlier key, except any so far ahead that the venue would never take it."""
        local, low, high = self._read_ms()
        now = local if low - _TOLERANCE_MS <= local <= high + _TOLERANCE_MS else low
        if now <= self._last_key >> 80 <= now + _MOST_AHEAD_MS:
            self._last_key += 1
        else:
            self._last_key = (
                now << 80 | _VERSION_AND_VARIANT | secrets.randbits(12) << 64 | secrets.randbits(61)
            )
        return UUID(int=self._last_key)

    def reserve_keys(self) -> Iterator[UUID]:
        """Rising keys of this moment, which are below every key that is made later."""
        first = self.fresh_key().int
        self._last_key += _RESERVED_KEYS
        return (UUID(int=key) for key in itertools.count(first))


class Backoff:
    """Waits that double, each drawn at random so that clients which failed together don't return together."""

    def __init__(self) -> None:
        self._ceiling_s = 0.01

    def next_wait_s(self) -> float:
        wait_s = self._ceiling_s * random.uniform(0.5, 1)
        self._ceiling_s = min(self._ceiling_s * 2, 1)
        return wait_s
