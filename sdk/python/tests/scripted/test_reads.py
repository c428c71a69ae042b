"""Reads that move between gateways."""

import asyncio
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import HEIGHT, Json, Peer, two_gateways

import tidewater as tw

RAN: Json = {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": {"type": "done"}}}
UNAVAILABLE: Json = {"code": "unavailable", "message": "no"}
NO_MARKETS: Json = {"type": "markets", "markets": []}
NO_TRADES: Json = {"type": "trades", "market": "A", "trades": []}
CANCEL = tw.Cancel(UUID(int=9))


async def answer(peer: Peer, body: Json) -> None:
    await peer.reply("answer", id=(await peer.request("query"))["id"], answer=body)


async def is_asked_nothing_before(peer: Peer, height: int) -> None:
    peer.height = height - 1
    await asyncio.sleep(0.2)
    assert peer.requests.empty()
    peer.height = height


async def reads_only_from(sender: tw.Sender, peer: Peer, height: int) -> None:
    asking = asyncio.create_task(sender.markets())
    await is_asked_nothing_before(peer, height)
    await answer(peer, NO_MARKETS)
    assert await asking == {}


async def test_a_query_waits_for_the_block_of_an_outcome_but_a_final_fate_does_not(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await venue.login_at_both()
        await first.socket.close()
        looking = asyncio.create_task(sender.fate(UUID(int=1)))
        await second.answer_look_up({"type": "never_ran"})
        assert await looking == tw.outcomes.NeverRan()
        await reads_only_from(sender, second, HEIGHT + 1)


async def test_a_query_waits_for_what_a_feed_or_an_answer_showed(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        with await sender.watch_trades("A", HEIGHT) as trades:
            await peer.reply("feed", id=(await peer.request("subscribe"))["id"], height=110, update=NO_TRADES)
            await anext(trades)
        # The answer from block 110 may have shown a part of the next.
        for height in (110, 111):
            await peer.socket.close()
            await reads_only_from(sender, peer := await venue.peers.get(), height)


async def test_a_query_waits_for_the_block_that_was_open_for_a_ticker(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        with await sender.watch_tickers() as tickers:
            update = {"type": "tickers", "tickers": []}
            await peer.reply("feed", id=(await peer.request("subscribe"))["id"], height=110, update=update)
            await anext(tickers)
        await peer.socket.close()
        await reads_only_from(sender, await venue.peers.get(), 111)


async def test_nothing_is_older_than_the_view_in_a_margin_feed(tmp_path: Path) -> None:
    sums = dict.fromkeys(("balance", "equity", "initial_margin", "maintenance_margin", "withdrawable"), "0")
    update = {"type": "margin", "margin": {"account": 0, "height": 115, "positions": [], **sums}}
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        with await sender.watch_margin(0) as margins:
            await peer.reply("feed", id=(await peer.request("subscribe"))["id"], height=110, update=update)
            await anext(margins)
        await peer.socket.close()
        await reads_only_from(sender, await venue.peers.get(), 116)
        assert margins.cursor == 116


async def test_a_snapshot_waits_for_the_block_of_an_outcome(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await venue.login_at_both()
        await first.socket.close()
        await asyncio.sleep(0.05)
        opening = asyncio.create_task(sender.watch_book("A"))
        await is_asked_nothing_before(second, HEIGHT + 1)
        assert (await second.request("subscribe"))["from"] is None
        await opening


async def test_only_a_gateway_that_has_caught_up_can_call_a_message_invalid(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first, second = await venue.login_at_both()
        await first.socket.close()
        await asyncio.sleep(0.05)
        pending = await sender.submit(CANCEL)
        for second.height in (HEIGHT, HEIGHT + 1, HEIGHT + 1):
            assert not pending.done()
            await second.judge({"type": "refused", "error": {"code": "invalid", "message": "no market"}})
            await asyncio.sleep(0.01)
        with pytest.raises(tw.Refused, match="no market"):
            await pending


async def test_with_no_time_to_ask_again_the_refusal_has_what_the_gateway_said(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first = await venue.login(gateways=venue.options.gateways[:1], retry_for_s=0)
        await asyncio.gather(sender.execute(CANCEL), first.judge(RAN))
        await first.socket.close()
        second = await venue.peers.get()
        second.height = HEIGHT + 1
        # A final fate takes a login, but no header.
        await asyncio.gather(sender.fate(UUID(int=1)), second.answer_look_up({"type": "never_ran"}))
        pending = await sender.submit(CANCEL)
        await second.judge({"type": "refused", "error": {"code": "invalid", "message": "no market"}})
        with pytest.raises(tw.Refused, match="no market") as refused:
            await pending
        assert refused.value.problem.code == "unavailable"


async def test_an_unavailable_query_goes_elsewhere_and_messages_keep_their_connection(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(5):
        sender, first, second = await venue.login_at_both()
        second.height = HEIGHT + 1
        asking = asyncio.create_task(sender.markets())
        await answer(first, {"type": "error", "error": UNAVAILABLE})
        await answer(second, NO_MARKETS)
        assert await asking == {}
        pending = await sender.submit(CANCEL)
        assert (await first.judge(RAN))["key"] == str(pending.key)


@pytest.mark.parametrize("other_serves", [False, True])
async def test_a_gateway_is_left_for_an_unavailable_feed_only_if_another_serves_it(
    tmp_path: Path, other_serves: bool
) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(5):
        sender, first, second = await venue.login_at_both()
        reading = asyncio.ensure_future(anext(await sender.watch_trades("A", HEIGHT)))
        await first.reply(
            "feed_ended", id=(await first.request("subscribe"))["id"], next=None, error=UNAVAILABLE
        )
        asked = await second.request("subscribe")
        if other_serves:
            await second.reply("feed", id=asked["id"], height=HEIGHT, update=NO_TRADES)
            await first.socket.wait_closed()
        else:
            await second.reply("feed_ended", id=asked["id"], next=None, error=UNAVAILABLE)
            assert (await first.request("subscribe"))["from"] == HEIGHT
        reading.cancel()


async def test_after_a_failover_a_book_is_asked_for_though_no_wait_lasts_a_round_trip(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, first, second = await venue.login_at_both()
        second.height = HEIGHT + 1
        book = await sender.watch_book("A")
        await first.request("subscribe")
        first.socket.transport.abort()
        while second.requests.empty():
            waiting = asyncio.ensure_future(anext(book))
            await asyncio.sleep(0)
            waiting.cancel()
            await asyncio.sleep(0.005)
        assert (await second.request("subscribe"))["from"] is None


async def test_a_feed_that_no_gateway_serves_stops_changing_connections(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, *peers = await venue.login_at_both()
        reading = asyncio.ensure_future(anext(await sender.watch_trades("A", HEIGHT)))
        refusals = 0
        while refusals < 9:
            peer = await venue.next_asked(peers)
            if (request := peer.requests.get_nowait())["type"] == "subscribe":
                await peer.reply("feed_ended", id=request["id"], next=None, error=UNAVAILABLE)
                refusals += 1
        reading.cancel()
        assert len(peers) <= 3


async def test_an_answer_is_kept_while_the_query_that_dates_it_is_called_busy(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        peer.is_busy = True
        markets, _ = await asyncio.gather(sender.markets(), answer(peer, NO_MARKETS))
        assert (markets, peer.is_busy) == ({}, False)


async def test_a_retrys_details_name_the_symbol_that_is_not_listed(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        oracle, peer = await venue.login_alone()
        why: Json = {"market": None, "reason": "unknown_market", "message": "no"}
        effect: Json = {"type": "partly_priced", "refused": 1, "market_id": 65_535, **why}
        pending = await oracle.submit(tw.actions.Prices({"Z": Decimal(1), "A": Decimal(1)}))
        await peer.judge(
            {"type": "outcome", "duplicate": True, "outcome": {"height": HEIGHT, "effect": effect}}
        )
        await answer(peer, {"type": "details", "details": {"refused_prices": [{"place": 1, **why}]}})
        priced = (await pending).effect
        assert isinstance(priced, tw.outcomes.PartlyPriced)
        assert priced.market == "Z"
