"""The channels that send an account's positions and open orders whole."""

import json

from test_fields import subscribed
from venue import Link


def until(socket, field, is_wanted):
    while not is_wanted(state := json.loads(socket.recv())["data"][field]):
        pass
    return state


def test_positions_and_open_orders_come_at_once_and_after_each_change(link: Link, other: Link) -> None:
    positions, orders = (
        subscribed(link, {"type": it, "user": link.address})[0] for it in ("clearinghouseState", "openOrders")
    )
    assert json.loads(positions.recv())["data"]["clearinghouseState"]["assetPositions"] == []
    assert json.loads(orders.recv())["data"]["orders"] == []

    oid = link.rest(True, 0.003, 50_000)
    other.take(False, 0.001, 50_000)
    [held] = until(positions, "clearinghouseState", lambda it: it["assetPositions"])["assetPositions"]
    assert held["position"]["szi"] == "0.001"
    assert until(orders, "orders", lambda it: it and it[0]["sz"] == "0.002") == link.info.open_orders(link.address)
    link.exchange.cancel("BTC", oid)
    assert json.loads(orders.recv())["data"]["orders"] == []


def test_a_new_account_has_paid_no_funding(link: Link) -> None:
    socket, _ = subscribed(link, {"type": "userFundings", "user": link.address})
    assert json.loads(socket.recv())["data"]["fundings"] == []
    assert link.info.user_funding_history(link.address, 0) == []
    assert link.info.funding_history("BTC", 0, 1) == []
