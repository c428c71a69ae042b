"""The second gateway, which a client keeps while it trades, and the clock when replies are late."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import time
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import HEIGHT, Json, Peer, Venue, two_gateways
from websockets import ConnectionClosed, Frame, Opcode

import tidewater as tw
from tidewater._pair import Pair
from tidewater._resting import Resting
from tidewater._time import Clock
from tidewater.outcomes import Quoted, Swept

CANCEL = tw.Cancel(UUID(int=9))


def outcome(**effect: object) -> Json:
    return {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": effect}}


async def resting(venue: Venue) -> tuple[tw.Sender, Peer, Peer]:
    sender, first = await venue.login()
    pending = await sender.submit(tw.DeadMan(None))
    await first.judge(outcome(type="placed", market="BTC-PERP", filled="0", resting="1"))
    await pending
    return sender, first, await venue.peers.get()


async def test_a_cancel_goes_to_the_second_gateway_when_the_first_stops_reading(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await resting(venue)
        first.frozen = True
        pending = await sender.submit(CANCEL)
        assert (await second.judge(outcome(type="done")))["key"] == str(pending.key)
        assert (await pending).height == HEIGHT + 1
        # The frozen one is left long before its `silence_s` is up.
        await first.socket.wait_closed()


@pytest.mark.parametrize("harm", ["freezes", "ails", "dies"])
async def test_all_that_is_unanswered_follows_in_order(tmp_path: Path, harm: str) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, first = await venue.login()
        # Nothing rests, and a second gateway is kept all the same.
        pending = await sender.submit(tw.actions.AddAccount())
        await first.judge(outcome(type="done"))
        await pending
        second, link = await venue.peers.get(), venue.client._link
        while link.second is None:
            await link._changed.wait()
        first.frozen = harm == "freezes"
        pendings = [await sender.submit(it) for it in [tw.actions.AddAccount(), CANCEL] * 12]
        first.ails = harm == "ails"
        if harm == "dies":
            first.socket.transport.abort()
        for pending in pendings:
            assert (await second.judge(outcome(type="done")))["key"] == str(pending.key)
            await pending


async def test_a_cancel_is_not_called_refused_while_a_copy_is_unanswered(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await resting(venue)
        first.answers_pings = False
        pending = await sender.submit(CANCEL)
        await second.request("submit")
        await first.judge({"type": "refused", "error": {"code": "invalid", "message": "no"}})
        await second.answer_look_up({"type": "never_ran"})
        assert isinstance(await pending.fate(), tw.Expired)


async def test_a_gateway_that_sends_its_feed_but_reads_nothing_is_left(tmp_path: Path) -> None:
    async def feed(peer: Peer, feed_id: int) -> None:
        with contextlib.suppress(ConnectionClosed):
            for height in itertools.count(HEIGHT):
                update = {"type": "trades", "market": "BTC-PERP", "trades": []}
                await peer.reply("feed", id=feed_id, height=height, update=update)
                await asyncio.sleep(0.02)

    async with two_gateways(tmp_path) as venue:
        sender, first = await venue.login(silence_s=0.5)
        await sender.watch_trades("BTC-PERP", HEIGHT)
        feed_id = (await first.request("subscribe"))["id"]
        first.frozen = True
        pending = await sender.submit(tw.actions.Withdraw(account=0, amount=Decimal(1)))
        await feed(first, feed_id)
        assert (await (await venue.peers.get()).request("submit"))["key"] == str(pending.key)


async def test_a_copy_in_doubt_is_followed_by_one_at_another_gateway(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first = await venue.login()
        pending = await sender.submit(tw.actions.AddAccount())
        sent = await first.judge({"type": "in_doubt"})
        second = await asyncio.wait_for(venue.peers.get(), 50)
        assert await second.judge(outcome(type="done")) == sent
        await pending
        await first.socket.wait_closed()


async def test_two_gateways_that_show_no_new_block_are_not_kept(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        venue.options = dataclasses.replace(venue.options, silence_s=1)
        _, first, _ = await resting(venue)
        await asyncio.wait_for(first.socket.wait_closed(), 50)


async def test_a_gateway_is_not_left_while_an_update_is_arriving(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, _ = await resting(venue)
        trades = await sender.watch_trades("A", HEIGHT)
        reply = {"type": "feed", "id": (await first.request("subscribe"))["id"], "height": HEIGHT}
        text = json.dumps([{**reply, "update": {"type": "trades", "market": "A", "trades": []}}])
        first.frozen = True
        for number, byte in enumerate(Frame(Opcode.TEXT, text.encode()).serialize(mask=False)):
            first.socket.transport.write(bytes([byte]))
            await asyncio.sleep(0.02)
            if number == 0:
                # The late cancel has the two gateways compared.
                await sender.submit(CANCEL)
        assert (await asyncio.wait_for(anext(trades), 50))[0] == HEIGHT


async def test_a_feed_follows_a_swap_of_the_gateways(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first = await venue.login()
        update = asyncio.ensure_future(anext(await sender.watch_trades("A", HEIGHT)))
        await first.request("subscribe")
        pending = await sender.submit(tw.DeadMan(None))
        await first.judge(outcome(type="placed", market="A", filled="0", resting="1"))
        await pending
        second, link = await venue.peers.get(), venue.client._link
        while link.second is None:
            await link._changed.wait()
        # As if the second had answered many pings sooner than the first can.
        link.pair._first.least_s, link.pair._nearer = 3600, 100
        link.review.set()
        assert (await asyncio.wait_for(second.request("subscribe"), 50))["from"] == HEIGHT
        update.cancel()


def test_a_sweep_of_other_orders_leaves_ours_resting() -> None:
    resting = Resting()
    resting.ran(5, UUID(int=1), Quoted([0], [0]), [], removes_all=False)
    resting.ran(5, UUID(int=2), Swept(2), [], removes_all=False)
    assert resting
    resting.ran(5, UUID(int=3), Swept(2), [], removes_all=True)
    assert not resting


def test_the_time_is_the_venues_when_the_local_clock_is_a_little_out_or_the_venues_is_set_back() -> None:
    clock = Clock()
    for height, ahead_ms in enumerate((400, -400, 3_600_000, -3_600_000), 1):
        began_s, venue_ms = time.monotonic(), time.time_ns() // 10**6 + ahead_ms
        clock.observe(height, venue_ms, 0)
        now_ms, created_ms = clock.now_ms(), clock.fresh_key().int >> 80
        latest_ms = venue_ms + (time.monotonic() - began_s) * 1000 + 1
        assert venue_ms <= now_ms <= latest_ms
        assert venue_ms - 500 <= created_ms <= latest_ms + 500


def test_a_slow_venue_gets_few_extra_copies() -> None:
    pair = Pair(2)
    pair.second_opened(0)
    for _ in range(100):
        pair.sent()
    assert None not in [pair.review(1, 0, is_cancel=False) for _ in range(100)]
    assert [pair.review(1, 0, is_cancel=True) for _ in range(100)].count(None) == 3


@pytest.mark.parametrize("ahead_ms", [0, 3_600_000])
@pytest.mark.parametrize(("late_ms", "round_trip_s"), [(1_300, 1.3), (8_000, 8), (1_300, 0)])
def test_late_replies_never_turn_keys_back(ahead_ms: int, late_ms: int, round_trip_s: float) -> None:
    clock, venue_ms = Clock(), time.time_ns() // 10**6 + ahead_ms
    clock.observe(1, venue_ms, 0)
    before = clock.fresh_key()
    clock.observe(2, venue_ms - late_ms, round_trip_s)
    assert clock.fresh_key() > before


async def test_after_a_gateway_has_failed_another_region_is_dialled_next(tmp_path: Path) -> None:
    rude = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
    async with rude, two_gateways(tmp_path) as venue:
        gateways = [f"127.0.0.1:{rude.sockets[0].getsockname()[1]}", *venue.options.gateways]
        for _ in range(10):
            _, peer = await venue.login(
                gateways=gateways, regions=dict(zip(gateways, (0, 0, 1), strict=True))
            )
            assert peer.gateway == 1


def test_a_late_message_has_its_gateway_pinged_only_when_its_wait_has_doubled() -> None:
    pair, pinged_s = Pair(silence_s=600), []
    pair.take(0, "ping first")
    pair.first_answered(0, 1, ails=False)
    now_s: float | None = 0
    while now_s is not None and now_s < 2:
        again_s = pair.review(now_s, 0, is_cancel=False)
        if pair.next()[0] <= now_s:
            pair.take(now_s, "ping first")
            pair.first_answered(now_s, 1, ails=False)
            pinged_s.append(now_s)
        now_s = again_s
    early_s, late_s = [it for it in pinged_s if it < 0.15], [it for it in pinged_s if it >= 0.15]
    assert 1 <= len(early_s) <= 2 and late_s[0] < early_s[-1] + 0.1
    assert len(late_s) > 2 and all(later >= 2 * it for it, later in itertools.pairwise(late_s))
