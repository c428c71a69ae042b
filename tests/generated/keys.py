import secrets
import time
from collections.abc import Iterator
from uuid import UUID


def rising_keys(venue_ms: int) -> Iterator[UUID]:
    """UUIDv7 keys by the venue's clock, which showed `venue_ms` just now. Each key is above the one before,
    also within a millisecond, because the venue tells which of your messages is newer by its key."""
    began_ms, last = time.monotonic_ns() // 10**6, 0

    def next_key() -> UUID:
        nonlocal last
        now_ms = venue_ms + time.monotonic_ns() // 10**6 - began_ms
        last = max(last + 1, now_ms << 80 | 0x7 << 76 | 0x2 << 62 | secrets.randbits(61))
        return UUID(int=last)

    return iter(next_key, None)
