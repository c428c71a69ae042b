"""A program that blocks its own event loop."""

import asyncio
from collections.abc import Callable
from pathlib import Path

from gateway import two_gateways
from test_second import CANCEL, outcome, resting


async def test_a_sound_gateway_is_kept_by_a_program_that_keeps_pausing(
    tmp_path: Path, pause: Callable[[float], None]
) -> None:
    async def pause_as_the_ping_leaves() -> None:
        pause(0.04)
        await asyncio.sleep(0.002)

    async with two_gateways(tmp_path) as venue:
        _, first, second = await resting(venue)
        await asyncio.sleep(0.1)
        first.on_ping, connection = pause_as_the_ping_leaves, venue.client._link.first
        # The next ping is then due.
        pause(30)
        for _ in range(100):
            await asyncio.sleep(0.02)
            assert venue.client._link.first is connection and not venue.client._link.pair.diverted
        assert second.requests.empty()


async def test_a_frozen_gateway_is_left_by_a_program_that_keeps_pausing(
    tmp_path: Path, pause: Callable[[float], None]
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await resting(venue)
        await asyncio.sleep(0.1)
        first.frozen = True
        pending = await sender.submit(CANCEL)
        for _ in range(6):
            pause(0.04)
            await asyncio.sleep(0.002)
        assert not second.requests.empty()
        await second.judge(outcome(type="done"))
        await pending


async def test_a_pause_during_the_handshake_is_not_held_against_the_gateway(
    tmp_path: Path, pause: Callable[[float], None]
) -> None:
    async with two_gateways(tmp_path) as venue:
        login = asyncio.create_task(venue.login(silence_s=2))
        for _ in range(5):
            await asyncio.sleep(0)
        pause(3)
        await login
        assert venue.client._link.first and venue.client._link.first.gateway == 0
