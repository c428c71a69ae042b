"""Orders and switches that take risk off."""

import json
from typing import Any

import ccxt
import pytest
from patience import until
from venue import GTC, IOC, Link, status


@pytest.mark.parametrize(
    "tif, bid, wanted",
    [(GTC, 0.009, ("filled", "0", "0.002")), (IOC, 0.001, ("canceled", "0.001", "0.002"))],
)
def test_a_close_leaves_out_what_it_lost_on_arrival(
    link: Link, other: Link, tif: Any, bid: float, wanted: tuple[str, ...]
) -> None:
    other.rest(False, 0.002, 50_100)
    link.take(True, 0.002, 50_100)
    other.rest(True, bid, 49_900)
    socket = link.socket()
    socket.send(json.dumps({"method": "subscribe", "subscription": {"type": "orderUpdates", "user": link.address}}))
    socket.recv()
    oid = status(link.exchange.order("BTC", False, 0.005, 49_900, tif, reduce_only=True))["filled"]["oid"]
    for shown in [
        json.loads(socket.recv())["data"][0],
        link.info.query_order_by_oid(link.address, oid)["order"],
        link.info.historical_orders(link.address)[0],
    ]:
        assert (shown["status"], shown["order"]["sz"], shown["order"]["origSz"]) == wanted


def test_ccxt_turns_the_dead_man_switch_off(link: Link) -> None:
    venue = ccxt.hyperliquid(link.ccxt_settings())
    venue.cancel_all_orders_after(1_000)
    due = venue.milliseconds() + 1_000
    assert venue.cancel_all_orders_after(0)["status"] == "ok"
    link.rest(True, 0.001, 49_000)
    until(lambda: link.info.post("/info", {"type": "exchangeStatus"})["time"] > due)
    assert link.open_prices() == ["49000"]
