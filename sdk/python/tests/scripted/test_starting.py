"""The SDK against a gateway that has yet to hear of a block."""

import asyncio
import time
from pathlib import Path

from gateway import two_gateways

import tidewater as tw


async def test_the_first_key_has_the_venues_time(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        venue.ahead_ms, venue.is_starting = 3_600_000, True
        async with tw.Client(venue.options) as client:
            # The first ping goes out before the login.
            await asyncio.sleep(0.1)
            await client.login(tw.SigningKey.generate())
            assert client.fresh_key().int >> 80 > time.time_ns() // 10**6 + 1_800_000
