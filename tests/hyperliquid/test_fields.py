"""Answers have the fields that typed clients need, with true values."""

import json
from typing import Any
from urllib.parse import urljoin

import requests
from hyperliquid.utils.types import Cloid
from patience import GATEWAYS, PATIENCE_S
from venue import GTC, IOC, Link, bid, status


def subscribed(link: Link, subscription: dict[str, str]) -> tuple[Any, Any]:
    socket = link.socket()
    socket.send(json.dumps({"method": "subscribe", "subscription": subscription}))
    return socket, json.loads(socket.recv())


def test_a_fill_has_its_start_direction_and_cloid_wherever_it_is_shown(link: Link, other: Link) -> None:
    other.rest(False, 0.002, 50_000)
    link.exchange.order("BTC", True, 0.002, 50_000, IOC)
    sockets = [subscribed(link, {"type": kind, "user": link.address})[0] for kind in ("userFills", "user")]
    snapshot = json.loads(sockets[0].recv())["data"]["fills"]

    # The modify inherits its order's cloid.
    oid = link.rest(False, 0.005, 50_002, cloid=Cloid.from_int(1))
    link.exchange.modify_order(oid, "BTC", False, 0.005, 50_001, GTC)
    for size in (0.001, 0.004):
        assert "filled" in other.take(True, size, 50_001)
    other.rest(False, 0.003, 50_000)
    assert "filled" in status(link.exchange.order("BTC", True, 0.003, 50_000, IOC, cloid=Cloid.from_int(2)))

    fills = link.info.user_fills_by_time(link.address, 0)
    assert [(it["startPosition"], it["dir"], it.get("cloid")) for it in fills] == [
        ("0", "Open Long", None),
        ("0.002", "Close Long", Cloid.from_int(1).to_raw()),
        ("0.001", "Long > Short", Cloid.from_int(1).to_raw()),
        ("-0.003", "Close Short", Cloid.from_int(2).to_raw()),
    ]
    assert link.info.user_fills(link.address) == fills[::-1]
    assert link.info.user_fills_by_time(link.address, fills[1]["time"], fills[1]["time"]) == fills[1:2]
    for socket in sockets:
        assert snapshot + [json.loads(socket.recv())["data"]["fills"][0] for _ in range(3)] == fills


def test_a_position_has_its_funding(link: Link, other: Link) -> None:
    other.rest(False, 0.001, 50_000)
    link.exchange.order("BTC", True, 0.001, 50_000, IOC)
    [held] = link.info.user_state(link.address)["assetPositions"]
    # An hour may just have ended.
    funding = held["position"]["cumFunding"]
    assert funding == dict.fromkeys(("allTime", "sinceOpen", "sinceChange"), funding["allTime"])


def test_a_public_trade_has_a_hash_of_its_own_and_names_nobody(link: Link, other: Link) -> None:
    for price in (50_000, 50_001):
        other.rest(False, 0.001, price)
    socket, _ = subscribed(link, {"type": "trades", "coin": "BTC"})
    link.exchange.order("BTC", True, 0.002, 50_001, IOC)
    trades = json.loads(socket.recv())["data"]
    assert link.info.post("/info", {"type": "recentTrades", "coin": "BTC"})[1::-1] == trades
    assert [it["users"] for it in trades] == [["0x" + "0" * 40] * 2] * 2
    assert trades[0]["hash"][:36] != trades[1]["hash"][:36] and len(trades[0]["hash"]) == 66


def test_all_metas_are_the_one_meta_and_each_coin_has_its_margin_table(link: Link) -> None:
    meta = link.info.meta()
    assert link.info.post("/info", {"type": "allPerpMetas"}) == [meta]
    for coin in meta["universe"]:
        [tier] = dict(meta["marginTables"])[coin["marginTableId"]]["marginTiers"]
        assert tier["maxLeverage"] == coin["maxLeverage"]


def test_a_frontend_market_order_is_an_ioc(link: Link) -> None:
    said = status(link.post(link.signed(bid(49_000, {"limit": {"tif": "FrontendMarket"}}))).json())
    assert "could not immediately match" in said["error"]


def test_a_refused_subscription_is_quoted_in_its_error(link: Link, other: Link) -> None:
    for asked in [
        {"type": "userTwapHistory", "user": link.address},
        {"type": "l2Book", "coin": "{NONE}"},
        {"type": "userFills", "user": other.address},
    ]:
        said = subscribed(link, asked)[1]["data"]
        assert said.startswith("Invalid subscription {")
        assert json.loads(said[said.index("{") : said.rindex("}") + 1]) == asked


def test_a_page_can_call_the_printed_url(link: Link) -> None:
    page = {"Origin": "https://page.example"}
    asking = page | {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "content-type"}
    for url in (urljoin(link.url, "info"), urljoin(link.url, "exchange"), f"{GATEWAYS[0]}/info"):
        allowed = requests.options(url, headers=asking, timeout=PATIENCE_S)
        assert allowed.ok and "content-type" in allowed.headers["Access-Control-Allow-Headers"]
        answer = requests.post(url, json={"type": "allMids"}, headers=page, timeout=PATIENCE_S)
        assert answer.status_code == (200 if url.endswith("info") else 422)
        assert answer.headers["Access-Control-Allow-Origin"] == "*"
    lost = requests.post(urljoin(link.url.rstrip("/"), "info"), json={"type": "allMids"}, timeout=PATIENCE_S)
    assert lost.status_code == 401 and "slash" in lost.json()["msg"]


def test_an_open_order_is_the_same_by_its_oid_and_its_cloid(link: Link) -> None:
    cloid = Cloid.from_int(1)
    oid = link.rest(True, 0.001, 49_000, cloid=cloid)
    assert link.info.query_order_by_oid(link.address, oid) == link.info.query_order_by_cloid(link.address, cloid)


def test_reversed_fills_come_newest_first(link: Link, other: Link) -> None:
    for price in (50_000, 50_001):
        other.rest(False, 0.001, price)
        link.take(True, 0.001, price)
    asked = {"type": "userFillsByTime", "user": link.address, "startTime": 0}
    oldest, newest = (link.info.post("/info", asked | {"reversed": it}) for it in (False, True))
    assert len(oldest) == 2 and newest == oldest[::-1]


def test_a_fast_book_has_five_levels_and_says_so_beside_a_deep_one(link: Link) -> None:
    for price in range(47_000, 47_006):
        link.rest(True, 0.001, price)
    socket, _ = subscribed(link, {"type": "l2Book", "coin": "BTC"})
    socket.send(json.dumps({"method": "subscribe", "subscription": {"type": "l2Book", "coin": "BTC", "fast": True}}))
    depths = {}
    while len(depths) < 2:
        said = json.loads(socket.recv())
        assert said["channel"] != "error", said
        if said["channel"] == "l2Book":
            depths[said["data"].get("fast")] = len(said["data"]["levels"][0])
    assert depths[True] == 5 < depths[None]
