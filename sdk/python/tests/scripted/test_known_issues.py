"""What one client knows, another client of the same key does not."""

import asyncio
from pathlib import Path

import pytest
from gateway import HEIGHT, Json, two_gateways

import tidewater as tw

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)

RAN: Json = {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": {"type": "done"}}}


async def test_known_issue_another_client_reads_from_before_a_confirmed_write(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        writer, peer = await venue.login_alone()
        reader, _ = await venue.login(gateways=venue.options.gateways[1:])
        outcome, _ = await asyncio.gather(writer.execute(tw.CancelAll()), peer.judge(RAN))
        assert (await reader.header()).height >= outcome.height


async def test_known_issue_another_client_keeps_a_dead_ones_switch_from_firing(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        (living, peer), (dying, dyings_peer) = await venue.login_alone(), await venue.login_alone()
        _, renewal = await asyncio.gather(dying.cancel_on_disconnect(0.4), dyings_peer.judge(RAN))
        await venue.client.close()
        arming, has_fired = asyncio.create_task(living.cancel_on_disconnect(0.4)), False
        for _ in range(8):
            fires_ms, renewal = renewal["action"]["at_ms"], await peer.judge(RAN)
            has_fired |= venue.client.now_ms() >= fires_ms
        await arming
        assert has_fired
