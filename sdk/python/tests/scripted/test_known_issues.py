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
