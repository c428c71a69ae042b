"""Markets other than the first. A listing is for good, so these do not share the others' venue."""

import asyncio
import json
import secrets
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import ccxt
import ccxt.pro
import pytest
import requests
from hyperliquid.exchange import Exchange
from patience import GATEWAYS, PATIENCE_S, until
from test_fields import subscribed
from venue import ALO, GTC, IOC, Link, bid, status, tidewater


def universe() -> Any:
    """A gateway's list of markets may be a moment old."""
    return requests.post(f"{GATEWAYS[0]}/info", json={"type": "meta"}, timeout=PATIENCE_S).json()["universe"]


def listed(base: str, price: str, tick: str, lot: str) -> str:
    symbol, before = f"{base}-PERP", len(universe())
    tidewater("operator", "list-market", symbol, price, "--tick", tick, "--lot", lot)
    until(lambda: len(universe()) > before)
    tidewater("operator", "price", symbol, price)
    return symbol


def client(link: Link) -> ccxt.hyperliquid:
    venue = ccxt.hyperliquid(link.ccxt_settings())
    venue.load_markets()
    return venue


def quoted(link: Link, other: Link, market: tuple[str, str, str, str], ask: float) -> Exchange:
    """The link's SDK, in a new market in which a million are offered, at `ask` for a thousand."""
    name = listed(*market)
    maker, taker = other.sdk(other.key), link.sdk(link.key)
    tidewater("operator", "price", name, market[1])
    assert "resting" in status(maker.order("k" + market[0], False, 1_000, ask, ALO))
    return taker


def test_ccxt_rests_and_edits_an_order_at_a_fine_tick(link: Link, other: Link) -> None:
    quoted(link, other, ("SHIB", "0.00001251", "0.00000001", "1000"), 0.01299)
    venue, symbol = client(link), "KSHIB/USDC:USDC"
    tidewater("operator", "price", "SHIB-PERP", "0.00001251")
    order = venue.create_order(symbol, "limit", "buy", 1_000, 0.01251)
    venue.edit_order(order["id"], symbol, "limit", "buy", 2_000, 0.01252)
    assert [(it["amount"], it["price"]) for it in venue.fetch_open_orders(symbol)] == [(2_000, 0.01252)]
    assert {"2000000", "0.00001252"} <= set(link.as_owner("orders", "--account", link.account).split())


def test_ccxts_first_order_over_a_socket_keeps_its_limit_at_a_fine_tick(link: Link, other: Link) -> None:
    async def buy() -> None:
        async with ccxt.pro.hyperliquid(link.ccxt_settings()) as venue:
            await venue.create_order_ws("KPOPCAT/USDC:USDC", "limit", "buy", 1_000, 0.01251)

    quoted(link, other, ("POPCAT", "0.00001251", "0.00000001", "1000"), 0.01299)
    asyncio.run(buy())
    assert link.open_prices() == ["0.01251"]


def test_a_market_order_of_ccxts_fills_within_its_slippage_at_a_fine_tick(link: Link, other: Link) -> None:
    quoted(link, other, ("TURBO", "0.00001275", "0.00000001", "1000"), 0.0128)
    venue, symbol = client(link), "KTURBO/USDC:USDC"
    tidewater("operator", "price", "TURBO-PERP", "0.00001275")
    with pytest.raises(ccxt.InvalidOrder, match="could not immediately match"):
        venue.create_order(symbol, "limit", "buy", 1_000, 0.01279, {"timeInForce": "Ioc"})
    assert venue.create_order(symbol, "market", "buy", 1_000, 0.01275)["average"] == 0.0128
    [held], [fill] = venue.fetch_positions(), venue.fetch_my_trades(symbol)
    assert (held["contracts"], held["entryPrice"], held["notional"]) == (1_000, 0.0128, 12.75)
    assert (fill["amount"], fill["price"]) == (1_000, 0.0128)


def test_the_sdk_keeps_its_slippage_and_takes_at_its_limit_at_a_fine_tick(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("MOG", "0.000001251", "0.000000001", "1000"), 0.00126)
    assert "could not immediately" in status(exchange.market_open("kMOG", True, 1_000, 0.001251, 0.005))["error"]
    assert "filled" in status(exchange.order("kMOG", True, 1_000, 0.00126, IOC))
    tidewater("operator", "price", "MOG-PERP", "0.000001251")
    assert "resting" in status(other.sdk(other.key).order("kMOG", True, 1_000, 0.00122, ALO))
    assert "error" in status(exchange.market_close("kMOG", px=0.00124, slippage=0.001))
    assert "filled" in status(exchange.market_close("kMOG", px=0.00124))


def test_a_request_runs_once_whatever_is_sent_unsigned_beside_it(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("BRETT", "0.00001275", "0.00000001", "1000"), 0.0128)
    for price, tif, outcome in [("0.014", IOC, "filled"), ("0.012", GTC, "resting")]:
        action = bid(1, tif)
        action["orders"][0] |= {"a": exchange.info.name_to_asset("kBRETT"), "p": price, "s": "100"}
        request = link.signed(action)
        first = status(link.post(request | {"vaultAddress": None}).json())
        assert outcome in first and status(link.post(request, 1).json()) == first
    assert [it["sz"] for it in link.info.user_fills(link.address)] == ["100"]


def test_a_market_that_fits_no_unit_is_not_active_and_takes_no_orders(link: Link) -> None:
    listed("ODD", "0.00001275", "0.00000025", "4")
    assert not client(link).markets["ODD/USDC:USDC"]["active"]
    assert "would round" in status(link.sdk(link.key).order("ODD", True, 4_000, 0.0000125, GTC))["error"]


def test_ccxt_keeps_the_limit_and_sees_the_order_whatever_the_tick_and_symbol(link: Link) -> None:
    for market, symbol, size, price in [
        (("kBONK", "0.01251", "0.00001", "1"), "KBONK/USDC:USDC", 1_000, 0.01251),
        (("EUR/USD", "1.1", "0.0001", "1"), "EUR-USD/USDC:USDC", 100, 1.0999),
    ]:
        name, venue = listed(*market), client(link)
        tidewater("operator", "price", name, market[1])
        venue.create_order(symbol, "limit", "buy", size, price, {"postOnly": True})
        assert [(it["amount"], it["price"]) for it in venue.fetch_open_orders(symbol)] == [(size, price)]


def test_a_delisted_market_is_not_active(link: Link) -> None:
    tidewater("operator", "delist", listed("OLD", "10", "1", "1"))
    until(lambda: universe()[-1].get("isDelisted"))
    markets = client(link).markets
    assert [markets[f"{it}/USDC:USDC"]["active"] for it in ("BTC", "OLD")] == [True, False]


def holding(link: Link, other: Link, size: int) -> tuple[str, str]:
    """A new market's coin and symbol, of which the link has bought so much at 1,000."""
    coin = "C" + secrets.token_hex(3).upper()
    symbol = listed(coin, "1000", "1", "1")
    link.exchange, other.exchange = link.sdk(link.key), other.sdk(other.key)
    tidewater("operator", "price", symbol, 1_000)
    assert "resting" in status(other.exchange.order(coin, False, size, 1_000, GTC))
    assert "filled" in status(link.exchange.order(coin, True, size, 1_000, IOC))
    return coin, symbol


def test_an_account_is_shown_at_one_mark(link: Link, other: Link) -> None:
    _, symbol = holding(link, other, 1)
    with ThreadPoolExecutor() as pool:
        moving = pool.submit(lambda: [tidewater("operator", "price", symbol, 1_000 + at % 2) for at in range(60)])
        while not moving.done():
            summary = {name: Decimal(it) for name, it in link.info.user_state(link.address)["marginSummary"].items()}
            assert summary["accountValue"] == summary["totalRawUsd"] + summary["totalNtlPos"]
        moving.result()


def test_a_gain_in_a_halt_does_not_move_the_liquidation_price(link: Link, other: Link) -> None:
    tidewater("operator", "deposit", other.account, 1_000_000, "--reference", other.owner)
    _, symbol = holding(link, other, 1_900)
    tidewater("operator", "halt", symbol)
    while (held := link.info.user_state(link.address)["assetPositions"][0]["position"])["positionValue"] != "1919000":
        tidewater("operator", "price", symbol, 1_010)
    assert held["liquidationPx"] == "973"


def test_a_liquidation_is_foretold_marked_and_paid_for(link: Link, other: Link) -> None:
    tidewater("operator", "deposit", other.account, 1_000_000, "--reference", other.owner)
    coin, symbol = holding(link, other, 1_900)
    assert "resting" in status(other.exchange.order(coin, True, 1_900, 965, GTC))
    # The equity is 99,240 at 1,000, and the margin 2.5%: they meet at 972.07.
    assert link.info.user_state(link.address)["assetPositions"][0]["position"]["liquidationPx"] == "973"
    bid, cancelled = link.rest(True, 0.001, 46_000), link.rest(True, 0.001, 46_001)
    events, _ = subscribed(link, {"type": "userEvents", "user": link.address})
    link.exchange.cancel("BTC", cancelled)

    while True:
        tidewater("operator", "price", symbol, 972)
        before, state = link.info.user_fills(link.address), link.info.user_state(link.address)
        if not state["assetPositions"] and link.info.user_fills(link.address) == before:
            break
    by_fills = 100_000 + sum(Decimal(it["closedPnl"]) - Decimal(it["fee"]) for it in before)
    # An hour's funding may fall in between, which is far less than the penalty.
    assert abs(by_fills - Decimal(state["marginSummary"]["accountValue"])) < 1_000
    assert Decimal(before[0]["fee"]) > 10_000 and client(link).fetch_my_liquidations()
    # NautilusTrader drops a fill that lacks one of these.
    forced = before[0]
    assert (forced["dir"], forced["liquidation"]["markPx"], type(forced["oid"])) == ("Close Long", "972.0", int)
    assert forced["startPosition"] == forced["sz"]

    heard: dict[str, Any] = {}
    while not {"liquidation", "nonUserCancel"} <= heard.keys():
        heard = json.loads(events.recv())["data"] | heard
    assert heard["nonUserCancel"] == [{"coin": "BTC", "oid": bid}]
    liquidation, fills = heard["liquidation"], [it for it in heard["fills"] if it["time"] == heard["fills"][0]["time"]]
    assert (liquidation["lid"], liquidation["liquidated_user"]) == (fills[0]["tid"], link.address.lower())
    assert Decimal(liquidation["liquidated_ntl_pos"]) == sum(Decimal(it["px"]) * Decimal(it["sz"]) for it in fills)


def test_tiers_show_as_a_margin_table_and_bound_what_can_be_traded(link: Link) -> None:
    tidewater("operator", "tiers", listed("TIER", "100", "0.01", "1"), "2000:4", "5000:2")
    until(lambda: universe()[-1]["marginTableId"] > 200)
    asked, meta = {"type": "activeAssetData", "user": link.address, "coin": "TIER"}, link.info.meta()
    number = meta["universe"][-1]["marginTableId"]
    table = dict(meta["marginTables"])[number]
    assert table == link.info.post("/info", {"type": "marginTable", "id": number})
    tiers = [(it["lowerBound"], it["maxLeverage"]) for it in table["marginTiers"]]
    assert tiers == [("0", 20), ("200000", 4), ("500000", 2)]
    assert link.info.post("/info", asked)["maxTradeSzs"] == ["4000"] * 2
