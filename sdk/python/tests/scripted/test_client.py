"""The SDK against gateways that follow a script."""

import asyncio
import json
import time
from collections.abc import AsyncIterator
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import msgspec
import pytest
from gateway import HEIGHT, Json, Peer, Venue, self_signed, two_gateways

import tidewater as tw
from tidewater.outcomes import Done

CANCEL = tw.Cancel(UUID(int=9))
DONE = tw.Outcome(101, Done())
OUTCOME = {"height": 101, "effect": {"type": "done"}}
RAN = {"type": "outcome", "outcome": OUTCOME, "duplicate": False}


def refused(code: str, **more: object) -> Json:
    return {"type": "refused", "error": {"code": code, "message": code, **more}}


def throttled(retry_after_ms: int) -> Json:
    return refused(
        "throttled", throttle={"class": "cancel", "rate_per_s": 10, "retry_after_ms": retry_after_ms}
    )


async def send_trades(peer: Peer, subscribe: Json, heights: range) -> None:
    for height in heights:
        update = {"type": "trades", "market": "A", "trades": []}
        await peer.reply("feed", id=subscribe["id"], height=height, update=update)


@pytest.fixture
async def venue(tmp_path: Path) -> AsyncIterator[Venue]:
    async with two_gateways(tmp_path) as venue:
        yield venue


async def test_a_copy_lost_with_its_gateway_is_sent_again_unchanged_at_the_next(venue: Venue) -> None:
    sender, first = await venue.login()
    action = tw.Cancel(UUID(int=1))
    pending = await sender.submit(action)
    action.order = UUID(int=2)
    sent = await first.judge({"type": "ack"})
    first.socket.transport.abort()
    second = await venue.peers.get()
    assert (second.gateway, await second.judge(RAN)) == (1, sent)
    assert await pending == DONE


@pytest.mark.parametrize("last_refusal", [throttled(60_000), refused("invalid")])
@pytest.mark.parametrize(
    ("fate", "expected"), [("ran", tw.Outcome), ("never_ran", tw.Expired), ("too_old", tw.FateUnknown)]
)
async def test_a_key_in_doubt_is_looked_up_and_never_called_refused(
    venue: Venue, last_refusal: Json, fate: str, expected: type
) -> None:
    sender, peer = await venue.login_alone()
    pending = await sender.submit(CANCEL)
    await peer.judge({"type": "in_doubt"})
    await peer.judge(last_refusal)
    await peer.answer_look_up({"type": "unseen"})
    await peer.answer_look_up({"type": fate, "outcome": OUTCOME})
    assert type(await pending.fate()) is expected


@pytest.mark.parametrize("last_refusal", [throttled(60_000), refused("invalid")])
@pytest.mark.parametrize(
    ("fate", "expected"), [("ran", tw.Outcome), ("never_ran", tw.Expired), ("too_old", tw.FateUnknown)]
)
async def test_a_key_in_doubt_is_never_called_refused_by_another_gateway(
    venue: Venue, last_refusal: Json, fate: str, expected: type
) -> None:
    sender, first = await venue.login()
    pending, peers = await sender.submit(tw.actions.AddAccount()), [first]
    # Nor does it stop when its caller gives up waiting.
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pending, 0.01)
    await first.judge({"type": "in_doubt"})
    second = await venue.next_asked(peers)
    await second.judge(last_refusal)
    for answer in ("unseen", fate):
        await (await venue.next_asked(peers)).answer_look_up({"type": answer, "outcome": OUTCOME})
    assert (second.gateway, type(await pending.fate())) == (1, expected)


async def test_an_old_key_that_ran_is_checked_against_this_action(venue: Venue) -> None:
    sender, peer = await venue.login()
    pending = await sender.submit(CANCEL, key=UUID(int=(venue.client.now_ms() - 20_000) << 80))
    await peer.request("submit")
    await peer.answer_look_up({"type": "ran", "outcome": OUTCOME})
    await peer.judge({"type": "key_reused"})
    with pytest.raises(tw.KeyReused):
        await pending


async def test_a_throttle_is_waited_out(venue: Venue) -> None:
    sender, peer = await venue.login()
    pending, began = await sender.submit(CANCEL), time.monotonic()
    assert await peer.judge(throttled(200)) == await peer.judge(RAN)
    assert time.monotonic() - began >= 0.2
    assert await pending == DONE


async def test_a_long_throttle_refuses_the_key_and_holds_back_its_own_class_only(venue: Venue) -> None:
    sender, peer = await venue.login()
    first = await sender.submit(CANCEL)
    await peer.judge(throttled(60_000))
    for pending in (first, None):
        with pytest.raises(tw.Refused, match="throttled"):
            await (pending or sender.execute(CANCEL))
    way_out = await sender.submit(tw.CancelAll())
    assert (await peer.judge(RAN))["key"] == str(way_out.key)


async def test_cancelling_the_wait_does_not_stop_the_message(venue: Venue) -> None:
    sender, peer = await venue.login_alone()
    pending = await sender.submit(CANCEL)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(pending, 0.01)
    await peer.judge({"type": "in_doubt"})
    await peer.judge(RAN)
    assert await pending == DONE


async def test_closing_leaves_no_one_waiting(venue: Venue) -> None:
    sender, peer = await venue.login()
    pending, query = await sender.submit(CANCEL), asyncio.create_task(sender.markets())
    update = asyncio.ensure_future(anext(await sender.watch_trades("A")))
    await peer.request("submit")
    await venue.client.close()
    assert isinstance(await pending.fate(), tw.FateUnknown)
    results = await asyncio.gather(query, update, return_exceptions=True)
    assert [type(result) for result in results] == [tw.Unreachable] * 2


async def test_a_sender_does_not_act_as_the_key_that_a_restore_has_given_its_number(venue: Venue) -> None:
    _, first = await venue.login_alone()
    keys = [tw.SigningKey.generate() for _ in range(2)]
    venue.crowd += [key.public_key for key in keys]
    undone, _ = [await venue.client.login(key) for key in keys]
    venue.crowd[:] = [keys[1].public_key, "", keys[0].public_key]
    first.socket.transport.abort()
    peers = [await venue.peers.get()]
    await undone.submit(CANCEL)
    assert undone.id not in (await venue.next_asked(peers)).senders


async def test_an_unavailable_gateway_is_left(venue: Venue) -> None:
    sender, first = await venue.login()
    await sender.submit(CANCEL)
    assert await first.judge(refused("unavailable")) == await (await venue.peers.get()).judge(RAN)


async def test_a_gateway_that_is_silent_or_shows_no_new_block_is_left(venue: Venue) -> None:
    _, first = await venue.login(silence_s=0.5)
    first.frozen = True
    stuck = await venue.peers.get()
    assert (await venue.peers.get()).gateway != stuck.gateway


@pytest.mark.parametrize("ahead_ms", [3_600_000, -3_600_000])
async def test_keys_follow_the_venue_when_the_local_clock_is_an_hour_out(venue: Venue, ahead_ms: int) -> None:
    venue.ahead_ms = ahead_ms
    await venue.login()
    keys = [venue.client.fresh_key() for _ in range(10_000)]
    assert keys == sorted(set(keys))
    assert {key.version for key in keys} == {7}
    assert abs((keys[0].int >> 80) - time.time() * 1000 - ahead_ms) < 600_000


async def test_a_message_over_the_limit_is_refused_without_being_sent(venue: Venue) -> None:
    sender, peer = await venue.login()
    with pytest.raises(tw.Refused, match="65536 bytes"):
        await sender.execute(tw.CancelAll(market="x" * 70_000))
    with pytest.raises(ValueError, match="65536 bytes"):
        await sender.book("x" * 70_000)
    await sender.submit(CANCEL)
    assert (await peer.request("submit"))["action"]["type"] == "cancel"


async def test_a_gateway_with_another_authority_is_not_trusted(venue: Venue, tmp_path: Path) -> None:
    with pytest.raises(tw.Unreachable, match="certificate"):
        await venue.login(ca_file=self_signed(tmp_path / "other.pem"), patience_s=2)


async def test_a_subscription_resumes_after_the_last_block_delivered(venue: Venue) -> None:
    sender, first = await venue.login()
    trades = await sender.watch_trades("A")
    subscribe = await first.request("subscribe")
    assert subscribe["from"] == HEIGHT + 1
    await send_trades(first, subscribe, range(105, 106))
    assert (await anext(trades))[0] == 105

    first.socket.transport.abort()
    update, second = asyncio.ensure_future(anext(trades)), await venue.peers.get()
    subscribe = await second.request("subscribe")
    assert subscribe["from"] == 106
    await second.reply(
        "feed_ended", id=subscribe["id"], next=106, error={"code": "too_old", "message": "gone"}
    )
    with pytest.raises(tw.QueryFailed, match="gone"):
        await update


async def test_a_subscription_resumes_even_if_every_wait_on_it_is_cancelled(venue: Venue) -> None:
    sender, peer = await venue.login()
    trades, subscribe = await sender.watch_trades("A", start=1), await peer.request("subscribe")
    await peer.reply("feed_ended", id=subscribe["id"], next=1, error={"code": "busy", "message": "busy"})
    resumed = asyncio.create_task(peer.request("subscribe"))
    async with asyncio.timeout(30):
        while not resumed.done():
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(trades), 0.001)


async def test_a_subscriber_that_falls_behind_misses_nothing(venue: Venue) -> None:
    sender, peer = await venue.login()
    trades = await sender.watch_trades("A", start=1)
    await send_trades(peer, await peer.request("subscribe"), range(1, 2001))
    await peer.request("unsubscribe")

    async def read() -> list[int]:
        return [(await anext(trades))[0] for _ in range(2000)]

    heights, subscribe = asyncio.create_task(read()), await peer.request("subscribe")
    await send_trades(peer, subscribe, range(subscribe["from"], 2001))
    assert await heights == list(range(1, 2001))


def test_decimals_are_sent_exactly_and_floats_are_refused() -> None:
    order = tw.Order(0, "A", "buy", Decimal("0.10"), Decimal(49000).normalize())
    sent = json.loads(msgspec.json.encode(order))
    assert (sent["size"], sent["price"]) == ("0.10", "49000")
    with pytest.raises(TypeError, match="float"):
        tw.Order(0, "A", "buy", 0.1, Decimal(1))  # type: ignore[arg-type]


def test_a_key_file_is_private_and_never_overwritten(tmp_path: Path) -> None:
    key, path = tw.SigningKey.generate(), tmp_path / "a.key"
    key.write(path)
    with pytest.raises(FileExistsError):
        tw.SigningKey.generate().write(path)
    assert (path.stat().st_mode & 0o777, tw.SigningKey.read(path).public_key) == (0o600, key.public_key)


async def test_clients_with_the_same_list_spread_over_it(venue: Venue) -> None:
    assert {(await venue.login(preferred=0))[1].gateway for _ in range(40)} == {0, 1}


async def test_a_new_subscription_over_the_limit_fails_though_it_was_unavailable_at_first(
    venue: Venue,
) -> None:
    sender, peer = await venue.login_alone()
    update = asyncio.ensure_future(anext(await sender.watch_trades("BTC-PERP", 1)))
    for code in ("unavailable", "too_many_subscriptions"):
        error = {"code": code, "message": code}
        await peer.reply("feed_ended", id=(await peer.request("subscribe"))["id"], next=1, error=error)
    with pytest.raises(tw.QueryFailed, match="too_many_subscriptions"):
        await asyncio.wait_for(update, 5)


async def test_a_subscription_over_the_limit_fails(venue: Venue) -> None:
    sender, peer = await venue.login()
    trades = await sender.watch_trades("BTC-PERP", 1)
    error = {"code": "too_many_subscriptions", "message": "too many subscriptions"}
    await peer.reply("feed_ended", id=(await peer.request("subscribe"))["id"], next=1, error=error)
    with pytest.raises(tw.QueryFailed, match="too many subscriptions"):
        await anext(trades)


async def test_a_key_that_a_lagging_gateway_called_invalid_is_still_compared(venue: Venue) -> None:
    sender, peer = await venue.login()
    pending = await sender.submit(CANCEL, key=venue.client.fresh_key())
    await peer.judge(refused("invalid"))
    await peer.answer_look_up({"type": "ran", "outcome": OUTCOME})
    judging = asyncio.create_task(peer.judge(RAN))
    assert await pending == DONE
    await judging


async def test_a_reply_that_cannot_be_read_fails_only_its_own_call(venue: Venue) -> None:
    sender, peer = await venue.login()
    blocks, odd, plain = (
        await sender.watch_blocks(1),
        await sender.submit(CANCEL),
        await sender.submit(CANCEL),
    )
    query = asyncio.create_task(sender.block(1))
    ids = [(await peer.request(kind))["id"] for kind in ("subscribe", "submit", "submit", "query")]
    # Each is of a known kind, and lacks its fields.
    outcome = {"height": 1, "effect": {"type": "placed"}}
    replies = [
        {
            "type": "feed",
            "id": ids[0],
            "height": 1,
            "update": {"type": "account", "records": [{"type": "fill"}]},
        },
        {"type": "copy", "id": ids[1], "verdict": {**RAN, "outcome": outcome}},
        {"type": "copy", "id": ids[2], "verdict": RAN},
        {"type": "answer", "id": ids[3], "answer": {"type": "block", "block": {}}},
    ]
    await peer.socket.send(json.dumps(replies))
    assert (await plain, type(await odd.fate())) == (DONE, tw.FateUnknown)
    for call in (anext(blocks), query):
        with pytest.raises(tw.QueryFailed, match="cannot read"):
            await call


async def test_queries_that_wait_for_room_share_one_patience(venue: Venue) -> None:
    sender, _ = await venue.login(patience_s=2)
    # In turns of 32, these would take two minutes.
    answers = asyncio.gather(*(sender.markets() for _ in range(2000)), return_exceptions=True)
    assert {type(it) for it in await asyncio.wait_for(answers, 50)} == {tw.Unreachable}


async def test_a_cancel_does_not_wait_for_all_the_other_senders_to_log_in_again(venue: Venue) -> None:
    _, first = await venue.login()
    keys = [tw.SigningKey.generate() for _ in range(200)]
    venue.crowd += [key.public_key for key in keys]
    crowd = [await venue.client.login(key) for key in keys]
    first.socket.transport.abort()
    judging = asyncio.create_task((await venue.peers.get()).judge(RAN))
    assert await crowd[-1].execute(CANCEL) == DONE
    await judging


async def test_connecting_may_be_tried_again(venue: Venue) -> None:
    client = tw.Client(venue.options)
    attempt = asyncio.create_task(client.connect())
    await asyncio.sleep(0)
    attempt.cancel()
    await asyncio.wait([attempt])
    async with client:
        assert await client.height() == HEIGHT


@pytest.mark.parametrize("stuck_at", [0, HEIGHT - 1, HEIGHT])
async def test_now_is_not_taken_from_a_gateway_that_is_stuck_or_catching_up(
    venue: Venue, stuck_at: int
) -> None:
    sender, peer = await venue.login()
    peer.height, peer.is_stuck = stuck_at, True
    watching = asyncio.create_task(sender.watch_trades("A"))
    for height in (HEIGHT + 1, HEIGHT + 9):
        await asyncio.sleep(2.5 if stuck_at == HEIGHT else 0.2)
        peer.height = height
    peer.is_stuck = False
    assert (await watching).cursor == HEIGHT + 10


async def test_a_subscription_skips_no_block_that_an_outage_has_held_up(venue: Venue) -> None:
    sender, peer = await venue.login()
    trades = await sender.watch_trades("A")
    assert trades.cursor == 101
    await send_trades(peer, await peer.request("subscribe"), range(101, 104))

    async def date_before_the_call() -> None:
        while True:
            await peer.answer_header(await peer.request("query"), 1)

    dating = asyncio.create_task(date_before_the_call())
    heights = [(await asyncio.wait_for(anext(trades), 50))[0] for _ in range(3)]
    dating.cancel()
    assert heights == [101, 102, 103]


async def test_now_is_not_taken_from_a_gateway_that_is_cut_off_for_long(venue: Venue) -> None:
    sender, peer = await venue.login(patience_s=3)
    peer.is_stuck = True
    with pytest.raises(tw.Unreachable):
        await sender.watch_trades("A")


async def test_a_subscription_waits_for_the_place_that_its_lost_connection_holds(venue: Venue) -> None:
    sender, first = await venue.login()
    update = asyncio.ensure_future(anext(await sender.watch_trades("A", 1)))
    first.socket.transport.abort()
    peer, error = await venue.peers.get(), {"code": "too_many_subscriptions", "message": "too many"}
    await peer.reply("feed_ended", id=(await peer.request("subscribe"))["id"], next=1, error=error)
    await send_trades(peer, await asyncio.wait_for(peer.request("subscribe"), 50), range(1, 2))
    assert (await update)[0] == 1


async def test_a_running_subscription_that_the_gateway_ends_for_another_fails_at_once(venue: Venue) -> None:
    sender, peer = await venue.login_alone()
    trades, error = (
        await sender.watch_trades("A", 1),
        {"code": "too_many_subscriptions", "message": "too many"},
    )
    await send_trades(peer, subscribe := await peer.request("subscribe"), range(1, 2))
    await peer.reply("feed_ended", id=subscribe["id"], next=2, error=error)
    await anext(trades)
    with pytest.raises(tw.QueryFailed, match="too many"):
        await asyncio.wait_for(anext(trades), 20)


async def test_a_subscription_waits_at_the_limit_only_for_the_clients_patience(venue: Venue) -> None:
    sender, first = await venue.login(gateways=venue.options.gateways[:1], patience_s=5)
    trades = await sender.watch_trades("A", 1)
    await send_trades(first, await first.request("subscribe"), range(1, 2))
    await anext(trades)
    update = asyncio.ensure_future(anext(trades))
    first.socket.transport.abort()
    peer, error = await venue.peers.get(), {"code": "too_many_subscriptions", "message": "too many"}

    async def refuse() -> None:
        # The waits between so many tries come to over twice its patience.
        for _ in range(30):
            await peer.reply("feed_ended", id=(await peer.request("subscribe"))["id"], next=1, error=error)

    refusing = asyncio.create_task(refuse())
    await asyncio.wait([update, refusing], return_when=asyncio.FIRST_COMPLETED)
    assert not refusing.done(), "it asks again, and its caller is told nothing"
    refusing.cancel()
    with pytest.raises(tw.QueryFailed, match="too many"):
        await update


async def test_a_ladder_does_not_wait_behind_a_throttled_order(venue: Venue) -> None:
    sender, peer = await venue.login()
    quote = tw.Quote(tw.actions.Ladder(0, "A", [tw.actions.Slot(Decimal(1), Decimal(1))], []))
    first = await sender.submit(quote)
    await peer.judge(throttled(60_000))
    assert isinstance(await first.fate(), tw.Refused)
    judging = asyncio.create_task(peer.judge(RAN))
    assert await sender.execute(quote) == DONE
    await judging


async def test_a_number_that_json_would_turn_into_null_is_refused(tmp_path: Path) -> None:
    nan: Any = float("nan")
    order = tw.Order(1, "A", "buy", Decimal(1), Decimal(1), deadline_ms=nan)
    async with two_gateways(tmp_path) as venue:
        sender, _ = await venue.login_alone()
        for action in (tw.DeadMan(nan), tw.CancelAll(account=nan), tw.Place(order)):
            with pytest.raises(ValueError, match=r"`(at_ms|account|deadline_ms)` is nan"):
                await sender.submit(action)


async def test_a_malformed_message_among_many_is_refused_and_the_others_keep_their_fates(
    tmp_path: Path,
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        sending = asyncio.create_task(sender.execute_all([tw.CancelAll(), tw.DeadMan(float("nan"))]))
        await peer.judge({"type": "expired"})
        assert [type(it) for it in await sending] == [tw.Expired, tw.Refused]


async def test_the_venues_certificate_is_not_trusted_for_a_name_that_it_does_not_carry(
    tmp_path: Path,
) -> None:
    async with two_gateways(tmp_path) as venue:
        with pytest.raises(tw.Unreachable, match="not valid for 'localhost'"):
            await venue.login(gateways=[venue.options.gateways[0].replace("127.0.0.1", "localhost")])


@pytest.mark.parametrize("slept", [True, False])
async def test_a_cancel_has_a_living_key_after_the_local_clock_has_leapt(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, slept: bool
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        before = time.time_ns
        monkeypatch.setattr(time, "time_ns", lambda: before() + 15 * 10**9)
        venue_ms = before() // 10**6 + 15_000 * slept
        peer.height, peer.leap_ms = peer.height + 1, 15_000 * (slept - 1)
        cancel = await sender.submit(tw.CancelAll())
        assert abs((cancel.key.int >> 80) - venue_ms) < 1000
