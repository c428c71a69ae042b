"""What one client knows, another client of the same key does not."""

import asyncio
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import HEIGHT, Json, two_gateways

import tidewater as tw

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)

RAN: Json = {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": {"type": "done"}}}
REFUSED: Json = {"type": "refused", "error": {"code": "invalid", "message": "no"}}


async def test_known_issue_another_client_reads_from_before_a_confirmed_write(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        writer, peer = await venue.login_alone()
        reader, _ = await venue.login(gateways=venue.options.gateways[1:])
        outcome, _ = await asyncio.gather(writer.execute(tw.CancelAll()), peer.judge(RAN))
        assert (await reader.header()).height >= outcome.height


async def test_known_issue_another_client_is_told_that_a_half_done_cancel_ran(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        (sender, peer), (other, others_peer) = await venue.login_alone(), await venue.login_alone()
        link = await sender.submit(tw.Replace(UUID(int=7), tw.Order(0, "A", "buy", Decimal(1), Decimal(1))))
        await asyncio.gather(link.fate(), peer.judge(REFUSED))
        cancel = await sender.submit(tw.Cancel(link.key))
        # The earlier order's cancel stays unanswered.
        await peer.judge(RAN)
        fate, _ = await asyncio.gather(
            other.fate(cancel.key), others_peer.answer_look_up(RAN | {"type": "ran"})
        )
        assert not isinstance(fate, tw.outcomes.Ran)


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
