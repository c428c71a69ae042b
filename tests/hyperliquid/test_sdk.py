"""hyperliquid-python-sdk, used as its examples use it."""

import time
from queue import Queue
from typing import Any

import pytest
from hyperliquid.info import Info
from hyperliquid.utils.error import ClientError
from hyperliquid.utils.types import Cloid
from patience import GATEWAYS, PATIENCE_S
from venue import ALO, GTC, IOC, Link, now_ms, status, statuses, tidewater


def test_anybody_reads_the_markets(link: Link, other: Link) -> None:
    link.rest(True, 0.002, 49_000)
    link.rest(False, 0.003, 50_101)
    other.take(True, 0.001, 50_101)
    info = Info(GATEWAYS[0] + "/", skip_ws=True)

    assert info.meta()["universe"] == [
        {"name": "BTC", "szDecimals": 3, "maxLeverage": 20, "marginTableId": 20, "tickSize": "1", "lotSize": "0.001"}
    ]
    assert info.all_mids() == {"BTC": "49550.5"}
    levels = [[(level["px"], level["sz"]) for level in side] for side in info.l2_snapshot("BTC")["levels"]]
    assert levels == [[("49000", "0.002")], [("50101", "0.002")]]
    _, [context] = info.meta_and_asset_ctxs()
    assert (context["markPx"], context["impactPxs"]) == ("50000.0", ["49000", "50101"])
    assert info.candles_snapshot("BTC", "1m", 0, now_ms() + 60_000)[-1]["c"] == "50101"


def test_orders_are_placed_modified_and_cancelled(link: Link) -> None:
    exchange, info, me, cloid = link.exchange, link.info, link.address, Cloid.from_int(1)
    first = status(exchange.order("BTC", True, 0.002, 49_000, ALO, cloid=cloid))["resting"]["oid"]
    assert info.query_order_by_oid(me, first)["order"]["status"] == "open"

    second = status(exchange.modify_order(first, "BTC", True, 0.003, 49_001, GTC, cloid=cloid))["resting"]["oid"]
    third = status(exchange.modify_order(cloid, "BTC", True, 0.004, 49_002, ALO, cloid=cloid))["resting"]["oid"]
    [order] = info.open_orders(me)
    assert (order["oid"], order["cloid"], order["limitPx"], order["sz"]) == (third, cloid.to_raw(), "49002", "0.004")
    assert info.query_order_by_cloid(me, cloid)["order"]["order"]["oid"] == third
    assert info.query_order_by_oid(me, second)["order"]["status"] == "canceled"
    assert "never placed" in status(exchange.modify_order(first, "BTC", True, 0.001, 49_003, GTC))["error"]

    assert status(exchange.cancel_by_cloid("BTC", cloid)) == "success"
    assert info.query_order_by_cloid(me, cloid)["order"]["status"] == "canceled"
    assert "never placed" in status(exchange.cancel_by_cloid("BTC", cloid))["error"]
    assert info.query_order_by_cloid(me, Cloid.from_int(2)) == {"status": "unknownOid"}

    order = {"coin": "BTC", "is_buy": True, "sz": 0.001, "order_type": GTC, "reduce_only": False}
    prices = [49_000, 49_000, 49_000.5, 99_000]
    one, two, off_tick, off_band = statuses(exchange.bulk_orders([{**order, "limit_px": it} for it in prices]))
    assert "tick, 1" in off_tick["error"] and "band" in off_band["error"]
    cancels = [{"coin": "BTC", "oid": oid} for oid in (one["resting"]["oid"], first, two["resting"]["oid"])]
    done = statuses(exchange.bulk_cancel(cancels))
    assert done[0] == done[2] == "success" and "never placed" in done[1]["error"]
    assert link.open_prices() == []


def test_a_position_is_opened_and_closed_at_the_market(link: Link, other: Link) -> None:
    for is_buy, size, price in [(False, 0.001, 50_100), (False, 0.002, 50_130), (True, 0.003, 49_900)]:
        other.rest(is_buy, size, price)
    # A limit between two ticks is never rounded to the worse one.
    assert "could not immediately match" in status(link.exchange.order("BTC", True, 0.001, 50_099.9, IOC))["error"]
    assert "could not immediately match" in status(link.exchange.order("BTC", False, 0.001, 49_900.1, IOC))["error"]

    filled = status(link.exchange.market_open("BTC", True, 0.003))["filled"]
    assert (filled["totalSz"], filled["avgPx"]) == ("0.003", "50120")
    state = link.info.user_state(link.address)
    position = state["assetPositions"][0]["position"]
    assert [position[it] for it in ("szi", "entryPx", "unrealizedPnl", "marginUsed")] == [
        "0.003",
        "50120",
        "-0.36",
        "7.5",
    ]
    # The fee is 0.04% of 150.36.
    assert (state["marginSummary"]["accountValue"], state["withdrawable"]) == ("99999.579856", "99992.079856")

    assert status(link.exchange.market_close("BTC"))["filled"]["avgPx"] == "49900"
    fills = link.info.user_fills(link.address)
    assert [(it["side"], it["px"], it["closedPnl"]) for it in fills] == [
        ("A", "49900", "-0.66"),
        ("B", "50130", "0"),
        ("B", "50100", "0"),
    ]
    assert fills[1]["oid"] == filled["oid"] and len({it["tid"] for it in fills}) == 3
    assert link.info.user_fills_by_time(link.address, 0) == fills[::-1]


def test_the_dead_man_switch_fires_unless_it_is_turned_off(link: Link, other: Link) -> None:
    for each in (other, link):
        each.rest(True, 0.001, 49_000)
    assert other.exchange.schedule_cancel(now_ms() + 600_000)["status"] == "ok"
    assert other.exchange.schedule_cancel(None)["status"] == "ok"
    assert link.exchange.schedule_cancel(now_ms() + 500)["status"] == "ok"
    while link.open_prices():
        time.sleep(0.05)
    assert link.info.historical_orders(link.address)[0]["status"] == "scheduledCancel"
    assert other.open_prices() == ["49000"]
    assert "in the future" in other.exchange.schedule_cancel(now_ms() - 1_000)["response"]


def test_books_orders_and_fills_are_followed(link: Link, other: Link) -> None:
    earlier = link.rest(False, 0.003, 50_100, cloid=Cloid.from_int(7))
    other.take(True, 0.001, 50_100)
    info, heard = Info(link.url), {}

    def hear(channel: str, wanted: Any = lambda _: True) -> Any:
        while not wanted(data := heard[channel].get(timeout=PATIENCE_S)["data"]):
            pass
        return data

    try:
        # They are set up in order, so all are once the last has spoken.
        for channel in (
            "trades",
            "orderUpdates",
            "userEvents",
            "l2Book",
            "bbo",
            "allMids",
            "activeAssetCtx",
            "candle",
            "userFills",
        ):
            heard[channel] = Queue()
            info.subscribe({"type": channel, "coin": "BTC", "user": link.address, "interval": "1w"}, heard[channel].put)
        snapshot = hear("userFills")
        assert snapshot["isSnapshot"] and [fill["sz"] for fill in snapshot["fills"]] == ["0.001"]
        assert hear("l2Book")["levels"] == [[], [{"px": "50100", "sz": "0.002", "n": 1}]]

        later = link.rest(True, 0.001, 49_800)
        assert hear("bbo", lambda it: it["bbo"][0])["bbo"][0]["px"] == "49800"
        hear("allMids", lambda it: it["mids"] == {"BTC": "49950"})
        hear("activeAssetCtx", lambda it: it["ctx"]["midPx"] == "49950")
        other.take(True, 0.002, 50_100)
        link.exchange.cancel("BTC", later)

        updates: list[Any] = []
        while len(updates) < 3:
            updates += hear("orderUpdates")
        assert [(it["order"]["oid"], it["status"], it["order"]["sz"], it["order"]["origSz"]) for it in updates] == [
            (later, "open", "0.001", "0.001"),
            (earlier, "filled", "0", "0.003"),
            (later, "canceled", "0.001", "0.001"),
        ]
        assert updates[1]["order"]["cloid"] == Cloid.from_int(7).to_raw()
        assert hear("userFills")["fills"] == hear("userEvents")["fills"] == info.user_fills(link.address)[:1]
        [trade] = hear("trades")
        assert (trade["side"], trade["px"], trade["sz"]) == ("B", "50100", "0.002")
        assert trade["tid"] == info.post("/info", {"type": "recentTrades", "coin": "BTC"})[0]["tid"]
        hear("l2Book", lambda it: it["levels"] == [[], []])
        hear("candle", lambda it: it["c"] == "50100")
    finally:
        info.disconnect_websocket()


def test_a_throttle_is_explicit_and_leaves_cancels_alone(link: Link) -> None:
    oid = link.rest(True, 0.001, 49_000)
    tidewater("operator", "restrict", link.holder, 0)
    with pytest.raises(ClientError) as raised:
        # Until the workers have heard.
        while True:
            link.exchange.order("BTC", True, 0.001, 48_000, IOC)
    assert raised.value.error_code == 429 and "throttled" in raised.value.error_message
    assert status(link.exchange.cancel("BTC", oid)) == "success"


def test_what_is_not_offered_gets_a_clear_error(link: Link) -> None:
    exchange = link.exchange
    for call, named in [
        (lambda: exchange.withdraw_from_bridge(1, link.address), "`withdraw3`"),
        (lambda: exchange.usd_transfer(1, link.address), "`usdSend`"),
        (lambda: link.info.user_staking_summary(link.address), "`delegatorSummary`"),
    ]:
        with pytest.raises(ClientError) as raised:
            call()
        assert "not offered" in raised.value.error_message and named in raised.value.error_message
    exchange.vault_address = link.address
    with pytest.raises(ClientError) as raised:
        exchange.order("BTC", True, 0.001, 49_000, GTC)
    assert "vaults" in raised.value.error_message and link.open_prices() == []
