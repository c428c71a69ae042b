"""An order, a fill or a trade is the same wherever it is shown."""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from hyperliquid.info import Info
from hyperliquid.utils.error import ClientError
from hyperliquid.utils.types import Cloid
from patience import settle
from venue import ALO, GTC, IOC, Link, bid, status, statuses


def rest_many(link: Link, count: int, price: int) -> None:
    for first in range(0, count, 500):
        batch = {**bid(0), "orders": bid(price, ALO)["orders"] * min(500, count - first)}
        assert all("resting" in it for it in statuses(link.post(link.signed(batch)).json()))


def test_a_trade_has_one_id_and_one_time(link: Link, other: Link, new_link: Callable[[], Link]) -> None:
    makers, socket = (link, other), link.socket()
    for price in range(49_000, 49_006):
        makers[price % 2].rest(True, 0.001, price)
    socket.send(json.dumps({"method": "subscribe", "subscription": {"type": "trades", "coin": "BTC"}}))
    assert json.loads(socket.recv())["channel"] == "subscriptionResponse"
    taker = new_link()
    taker.exchange.order("BTC", False, 0.006, 49_000, IOC)
    settle()

    def named(rows: list[Any]) -> list[tuple[int, str, int]]:
        return sorted((it["tid"], it["px"], it["time"]) for it in rows)

    streamed = named(json.loads(socket.recv())["data"])
    assert [price for _, price, _ in streamed] == [str(it) for it in range(49_005, 48_999, -1)]
    assert named(link.info.post("/info", {"type": "recentTrades", "coin": "BTC"})[:6]) == streamed
    assert named(taker.info.user_fills(taker.address)) == streamed
    assert named([it for maker in makers for it in maker.info.user_fills(maker.address)]) == streamed


def test_all_fills_of_a_large_block_can_be_read(link: Link, other: Link) -> None:
    rest_many(other, 2_101, 49_000)
    for size in (2.1, 0.001):
        assert "filled" in status(link.exchange.order("BTC", False, size, 49_000, IOC))
    page = link.info.user_fills_by_time(link.address, 0)
    page += link.info.user_fills_by_time(link.address, page[-1]["time"] + 1)
    assert len({it["tid"] for it in page}) == 2_101
    assert link.info.user_fills(link.address) == page[::-1][:2_000]


def test_an_order_is_shown_as_its_channel_last_showed_it(link: Link, other: Link) -> None:
    other.rest(False, 0.002, 50_100)
    link.exchange.order("BTC", True, 0.002, 50_100, IOC)
    socket = link.socket()
    socket.send(json.dumps({"method": "subscribe", "subscription": {"type": "orderUpdates", "user": link.address}}))
    assert json.loads(socket.recv())["channel"] == "subscriptionResponse"

    oid = link.rest(False, 0.005, 50_200, reduce_only=True)
    for wanted in [("open", "0.002", "0.002"), ("open", "0.001", "0.002"), ("filled", "0", "0.002")]:
        [update] = json.loads(socket.recv())["data"]
        assert (update["status"], update["order"]["sz"], update["order"]["origSz"]) == wanted
        assert (
            link.info.query_order_by_oid(link.address, oid)["order"]
            == update
            == link.info.historical_orders(link.address)[0]
        )
        other.take(True, 0.001, 50_200)


def test_an_old_order_that_has_just_filled_is_in_the_history(link: Link, other: Link) -> None:
    oid = link.rest(True, 0.001, 49_000)
    rest_many(link, 3_001, 48_000)
    other.take(False, 0.001, 49_000)
    assert [it["order"]["oid"] for it in link.info.historical_orders(link.address) if it["status"] == "filled"] == [oid]


def test_an_old_order_that_has_just_been_cancelled_is_in_the_history(link: Link) -> None:
    oid = link.rest(True, 0.001, 49_000)
    rest_many(link, 3_001, 48_000)
    link.exchange.cancel("BTC", oid)
    assert oid in [it["order"]["oid"] for it in link.info.historical_orders(link.address)]


@pytest.mark.parametrize("others", [0, 1_050])
def test_an_order_that_is_modified_in_a_loop_is_open_once_in_every_list(link: Link, others: int) -> None:
    rest_many(link, others, 48_000)
    made = json.loads(link.as_owner("link", "--account", link.account, "--json"))
    cloid, second = Cloid.from_int(1), Info(made["url"], skip_ws=True)

    def modify(oid: int) -> None:
        for turn in range(150):
            said = link.exchange.modify_order(oid, "BTC", True, 0.001, 49_000 + turn, GTC, cloid=cloid)
            oid = status(said)["resting"]["oid"]

    oid = link.rest(True, 0.001, 49_000, cloid=cloid)
    settle()
    with ThreadPoolExecutor() as pool:
        modifying = pool.submit(modify, oid)
        while not modifying.done():
            history = [it["order"] for it in second.historical_orders(made["address"]) if it["status"] == "open"]
            for orders in (second.open_orders(made["address"]), history):
                assert (len(orders), sum(int(it["limitPx"]) >= 49_000 for it in orders)) == (others + 1, 1)
        modifying.result()
    link.as_owner("retire-key", made["sender"])


def test_5000_open_orders_are_listed_and_more_are_refused(link: Link) -> None:
    rest_many(link, 5_000, 48_000)
    assert len(link.open_prices()) == len(link.info.historical_orders(link.address)) == 5_000
    link.rest(True, 0.001, 48_000, cloid=Cloid.from_int(1))
    with pytest.raises(ClientError, match="over 5000 open orders"):
        link.open_prices()
    assert link.info.query_order_by_cloid(link.address, Cloid.from_int(1))["order"]["status"] == "open"


def test_an_option_that_is_not_offered_is_refused(link: Link) -> None:
    for kind, option in [
        ("clearinghouseState", {"dex": "other"}),
        ("openOrders", {"dex": "other"}),
        ("userFills", {"aggregateByTime": True}),
        ("l2Book", {"coin": "BTC", "mantissa": 2}),
    ]:
        with pytest.raises(ClientError) as raised:
            link.info.post("/info", {"type": kind, "user": link.address, **option})
        assert raised.value.error_code == 422 and "not offered" in raised.value.error_message


def test_a_level_counts_its_orders(link: Link, other: Link) -> None:
    sockets = {kind: link.socket() for kind in ("l2Book", "bbo")}
    for kind, socket in sockets.items():
        socket.send(json.dumps({"method": "subscribe", "subscription": {"type": kind, "coin": "BTC"}}))

    def assert_best(size: str, count: int) -> None:
        level = {"px": "49900", "sz": size, "n": count}
        assert link.info.l2_snapshot("BTC")["levels"][0][0] == level
        for socket in sockets.values():
            while json.dumps(level, sort_keys=True) not in json.dumps(json.loads(socket.recv()), sort_keys=True):
                pass

    rest_many(link, 2, 49_900)
    oid = link.rest(True, 0.003, 49_900)
    assert_best("0.005", 3)
    other.take(False, 0.003, 49_900)
    other.rest(True, 0.001, 49_900)
    link.exchange.cancel("BTC", oid)
    assert_best("0.001", 1)
    for socket in sockets.values():
        socket.close()
