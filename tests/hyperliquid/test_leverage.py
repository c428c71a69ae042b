"""Leverage, isolated margin and fees, through both clients."""

import json
from decimal import Decimal as D

import ccxt
from venue import IOC, Link, status, tidewater

BTC = "BTC/USDC:USDC"


def test_the_sdk_isolates_a_position_and_moves_its_margin(link: Link, other: Link) -> None:
    exchange, asked = link.exchange, {"type": "activeAssetData", "user": link.address, "coin": "BTC"}
    assert "from 1 to" in exchange.update_leverage(0, "BTC")["response"]
    assert "no isolated position" in exchange.update_isolated_margin(1, "BTC")["response"]
    assert exchange.update_leverage(4, "BTC", is_cross=False)["status"] == "ok"
    data = link.info.post("/info", asked)
    assert data["leverage"] == {"type": "isolated", "value": 4, "rawUsd": "0"}
    assert data["availableToTrade"] == ["100000"] * 2
    assert 399_900 < D(data["maxTradeSzs"][0]) * D(data["markPx"]) <= 400_000
    socket = link.socket()
    socket.send(json.dumps({"method": "subscribe", "subscription": asked}))
    assert [json.loads(socket.recv()) for _ in range(2)][1]["data"]["leverage"] == data["leverage"]

    other.rest(False, 0.1, 50_000)
    assert "filled" in status(exchange.order("BTC", True, 0.1, 50_000, IOC))
    assert "no position or order" in exchange.update_leverage(4, "BTC", is_cross=True)["response"]
    for amount in (300, -100):
        assert exchange.update_isolated_margin(amount, "BTC")["status"] == "ok"
    state = link.info.user_state(link.address)
    held, cross = state["assetPositions"][0]["position"], state["crossMarginSummary"]
    assert D(held["marginUsed"]) == D(held["leverage"]["rawUsd"]) + D(held["positionValue"])
    assert D(state["marginSummary"]["accountValue"]) == D(cross["accountValue"]) + D(held["marginUsed"])
    assert (cross["totalNtlPos"], cross["totalMarginUsed"], state["withdrawable"]) == ("0", "0", cross["accountValue"])
    assert abs(100_000 - D(cross["accountValue"]) - 1_450) < 100
    assert 34_000 < D(held["liquidationPx"]) < 38_000


def test_ccxt_closes_an_isolated_position_whose_margin_is_less_than_its_slippage(link: Link, other: Link) -> None:
    tidewater("operator", "fees", link.holder, "--maker-fee-ppm", -20, "--taker-fee-ppm", 30)
    venue = ccxt.hyperliquid(link.ccxt_settings())
    most = int(venue.load_markets()[BTC]["limits"]["leverage"]["max"])
    venue.set_margin_mode("isolated", BTC, {"leverage": most})
    fees = venue.fetch_trading_fee(BTC)
    assert (fees["maker"], fees["taker"]) == (-0.00002, 0.00003)
    other.rest(False, 0.1, 50_000)
    venue.create_order(BTC, "market", "buy", 0.1, 50_000)
    venue.add_margin(BTC, 2)
    [held] = venue.fetch_positions([BTC])
    assert (held["marginMode"], held["leverage"], held["contracts"]) == ("isolated", most, 0.1)
    other.rest(True, 0.1, 50_000)
    venue.create_order(BTC, "market", "sell", 0.1, 50_000, {"reduceOnly": True, "slippage": 0.07})
    assert venue.fetch_positions([BTC]) == []
