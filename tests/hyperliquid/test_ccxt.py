"""ccxt, through its unified methods."""

import asyncio

import ccxt
import ccxt.pro
import pytest
from patience import PATIENCE_S
from venue import IOC, Link, tidewater

BTC = "BTC/USDC:USDC"


def test_it_trades(link: Link, other: Link) -> None:
    venue, cloid = ccxt.hyperliquid(link.ccxt_settings()), {"clientOrderId": "0x" + "aB" * 16}
    assert list(venue.load_markets()) == [BTC] and venue.fetch_status()["status"] == "ok"
    assert venue.fetch_balance()["USDC"] == {"free": 100_000, "used": 0, "total": 100_000}

    first = venue.create_order(BTC, "limit", "buy", 0.002, 49_000, cloid)["id"]
    second = venue.edit_order(first, BTC, "limit", "buy", 0.003, 49_100, cloid)["id"]
    [order] = venue.fetch_open_orders(BTC)
    assert (order["id"], order["price"], order["remaining"], order["status"]) == (second, 49_100, 0.003, "open")
    assert venue.fetch_order_book(BTC)["bids"] == [[49_100, 0.003]]
    venue.cancel_order(second, BTC)
    assert venue.fetch_order(second, BTC)["status"] == "canceled"
    venue.cancel_order(venue.create_order(BTC, "limit", "buy", 0.002, 49_000, cloid)["id"], BTC, cloid)

    other.rest(False, 0.002, 50_100)
    assert venue.create_order(BTC, "market", "buy", 0.001, 50_000)["average"] == 50_100
    [position], [trade] = venue.fetch_positions(), venue.fetch_my_trades(BTC)
    assert (position["side"], position["contracts"], position["entryPrice"]) == ("long", 0.001, 50_100)
    assert (trade["price"], trade["takerOrMaker"], trade["fee"]["cost"]) == (50_100, "taker", 0.02004)
    assert sorted(it["status"] for it in venue.fetch_orders(BTC)) == ["canceled"] * 3 + ["closed"]
    assert venue.fetch_ticker(BTC)["markPrice"] == 50_000 and venue.fetch_ohlcv(BTC)[-1][4] == 50_100
    assert venue.cancel_all_orders_after(60_000)["status"] == "ok"

    for error, call in [
        (ccxt.OrderNotFound, lambda: venue.cancel_order(first, BTC)),
        (ccxt.InsufficientFunds, lambda: venue.create_order(BTC, "limit", "buy", 1_000, 49_000)),
        (ccxt.InvalidOrder, lambda: venue.create_order(BTC, "limit", "buy", 0.001, 50_100, {"postOnly": True})),
        (ccxt.ExchangeError, lambda: venue.set_leverage(500, BTC)),
    ]:
        with pytest.raises(error):
            call()
    tidewater("operator", "restrict", link.holder, 0)
    with pytest.raises(ccxt.RateLimitExceeded):
        while True:
            venue.create_order(BTC, "limit", "buy", 0.001, 48_000)


def test_it_trades_as_an_agent_and_follows_the_venue(link: Link, other: Link) -> None:
    async def follow(key: str) -> None:
        async with ccxt.pro.hyperliquid({**link.ccxt_settings(), "privateKey": key}) as venue:
            await venue.load_markets()
            orders, fills = (asyncio.create_task(it) for it in (venue.watch_orders(), venue.watch_my_trades()))
            await asyncio.sleep(0)
            # Subscriptions are set up in order.
            assert (await asyncio.create_task(venue.watch_order_book(BTC)))["asks"] == []

            book = asyncio.create_task(venue.watch_order_book(BTC))
            placed = await venue.create_order_ws(BTC, "limit", "sell", 0.002, 50_200)
            assert [(it["id"], it["status"]) for it in await orders] == [(placed["id"], "open")]
            assert (await book)["asks"] == [[50_200, 0.002]]
            await asyncio.to_thread(other.exchange.order, "BTC", True, 0.001, 50_200, IOC)
            assert [(it["order"], it["amount"]) for it in await fills] == [(placed["id"], 0.001)]
            await venue.cancel_order_ws(placed["id"], BTC)
            with pytest.raises(ccxt.OrderNotFound):
                await venue.cancel_order_ws(placed["id"], BTC)

    _, key = link.exchange.approve_agent()
    asyncio.run(asyncio.wait_for(follow(key), PATIENCE_S))
