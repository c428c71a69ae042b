"""Cancel on disconnect."""

import asyncio
from decimal import Decimal as D
from pathlib import Path
from uuid import UUID

import pytest
from gateway import HEIGHT, Json, Peer, two_gateways

import tidewater as tw
from tidewater._time import created_ms

DONE = {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": {"type": "done"}}}
NEVER_MS = 253_370_764_800_000
QUOTE = tw.Place(tw.Order(0, "BTC-PERP", "buy", D(1), D(1), "post_only"))


async def test_an_order_waits_for_the_switch_and_a_cancel_does_not(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        with pytest.raises(ValueError, match="timeout"):
            await sender.cancel_on_disconnect(0)
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        renewal = await peer.request("submit")
        placing = asyncio.create_task(sender.execute(QUOTE))
        cancelling = asyncio.create_task(sender.execute(tw.Cancel(UUID(int=9))))
        assert (await peer.judge(DONE))["action"]["type"] == "cancel"
        await peer.reply("copy", id=renewal["id"], verdict=DONE)
        order = await peer.judge(DONE)
        assert created_ms(UUID(order["key"])) < renewal["action"]["at_ms"]
        await asyncio.gather(arming, placing, cancelling)


async def test_the_switch_is_renewed_until_it_is_disarmed(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        arming = asyncio.create_task(sender.cancel_on_disconnect(0.1))
        first_ms = (await peer.judge(DONE))["action"]["at_ms"]
        while (await peer.judge(DONE))["action"]["at_ms"] < first_ms + 100:
            pass
        disarming = asyncio.create_task(sender.keep_on_disconnect())
        while (await peer.judge(DONE))["action"]["at_ms"] != NEVER_MS:
            pass
        await asyncio.gather(arming, disarming)
        await asyncio.sleep(0.15)
        await sender.submit(QUOTE)
        assert (await peer.judge(DONE))["action"]["type"] == "place"


async def test_a_lasting_refusal_of_the_switch_is_raised_with_its_cause(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        await peer.judge({"type": "refused", "error": {"code": "invalid", "message": "not this key"}})
        for attempt in (arming, sender.execute(QUOTE)):
            with pytest.raises(tw.Refused, match="not this key"):
                await attempt


@pytest.mark.parametrize("has_own_key", [True, False])
async def test_the_switch_holds_back_a_saved_key_and_a_second_logins_order(
    tmp_path: Path, has_own_key: bool
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        renewal = await peer.request("submit")
        placer = sender if has_own_key else await venue.client.login(tw.SigningKey.generate())
        placing = asyncio.create_task(
            placer.submit(QUOTE, key=venue.client.fresh_key() if has_own_key else None)
        )
        await asyncio.sleep(0.1)
        assert peer.requests.empty()
        await peer.reply("copy", id=renewal["id"], verdict=DONE)
        assert (await peer.judge(DONE))["action"]["type"] == "place"
        await asyncio.gather(arming, placing)


async def test_a_late_renewal_is_followed_on_time_and_at_both_gateways(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await venue.login_at_both()
        await asyncio.gather(sender.cancel_on_disconnect(1), first.judge(DONE))
        lost = await first.request("submit")
        async with asyncio.timeout(0.7):
            following, spare = await first.request("submit"), await second.request("submit")
        assert lost["key"] < following["key"] == spare["key"]


async def test_a_renewal_that_came_to_nothing_is_followed_before_its_turn(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        await peer.judge({"type": "expired"})
        await asyncio.gather(arming, peer.judge(DONE))


async def next_switch(peer: Peer, verdict: Json = DONE) -> tuple[int | None, bool]:
    """The number that the next message names, and whether it arms that switch."""
    action = (await peer.judge(verdict))["action"]
    return action.get("client"), action["at_ms"] is not None


async def test_each_client_of_a_key_arms_and_disarms_only_a_switch_of_its_own(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        numbers = set()
        for _ in range(2):
            sender, peer = await venue.login_alone()
            peer.is_finalized = True
            arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
            number, _ = await next_switch(peer)
            assert number
            assert await next_switch(peer) == (number, True)
            await arming
            _, again = await asyncio.gather(sender.cancel_on_disconnect(7_200), next_switch(peer))
            _, last = await asyncio.gather(sender.keep_on_disconnect(), next_switch(peer))
            assert [again, last] == [(number, True), (number, False)]
            numbers.add(number)
        assert len(numbers) == 2


async def test_the_plain_switch_is_renewed_until_the_clients_own_is_armed_and_is_then_disarmed(
    tmp_path: Path,
) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        _, first = await asyncio.gather(sender.cancel_on_disconnect(20), next_switch(peer))
        peer.is_finalized, plain = True, (None, True)
        assert first == plain
        while (probe := await next_switch(peer)) == plain:
            pass
        own, lost = (probe[0], True), {"type": "expired"}
        while (sent := await next_switch(peer, lost)) == plain:
            pass
        assert sent == own
        script = [
            (DONE, plain),
            (DONE, own),
            (lost, (0, False)),
            (DONE, own),
            (DONE, (0, False)),
            (DONE, own),
        ]
        for verdict, expected in [*script, (DONE, own)]:
            assert await next_switch(peer, verdict) == expected


async def test_a_key_with_too_many_switches_is_told_so(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        peer.is_finalized, effect = True, {"type": "rejected", "reason": "out_of_range", "message": ""}
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        await peer.judge(DONE)
        await peer.judge({"type": "outcome", "outcome": {"height": HEIGHT, "effect": effect}})
        with pytest.raises(tw.Refused, match="64 other clients"):
            await arming


async def test_no_switch_is_disarmed_while_the_venue_does_not_say_which_it_keeps(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(200):
        sender, peer = await venue.login(gateways=venue.options.gateways[:1], patience_s=1)
        peer.is_finalized = True
        keeping = asyncio.create_task(sender.keep_on_disconnect())
        while not keeping.done():
            if not peer.requests.empty():
                number, _ = await next_switch(peer, {"type": "expired"})
                assert number, "it is not the client's own switch"
            await asyncio.sleep(0.01)
        with pytest.raises(tw.Refused, match="did not say whether it keeps a switch for each client"):
            await keeping


async def test_a_client_that_has_missed_finalize_disarms_the_plain_switch_alone_and_once(
    tmp_path: Path,
) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        await asyncio.gather(sender.cancel_on_disconnect(3_600), peer.judge(DONE))
        peer.is_finalized = True
        keeping = asyncio.create_task(sender.keep_on_disconnect())
        number, _ = await next_switch(peer)
        assert number and await next_switch(peer) == (0, False)
        await keeping
        _, again = await asyncio.gather(sender.keep_on_disconnect(), next_switch(peer))
        assert again == (number, False)


async def test_any_client_disarms_the_one_switch_of_a_venue_that_is_not_finalized(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        _, sent = await asyncio.gather(sender.keep_on_disconnect(), peer.judge(DONE))
        assert sent["action"] == {"type": "dead_man", "at_ms": NEVER_MS}
