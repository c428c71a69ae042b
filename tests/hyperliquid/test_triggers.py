"""Trigger orders and their groups. Each test lists a market of its own, whose mark it moves."""

import contextlib
import json
import secrets
from typing import Any

import ccxt
import pytest
import requests
from hyperliquid.utils.signing import order_request_to_order_wire
from hyperliquid.utils.types import Cloid
from patience import until
from venue import GTC, IOC, Link, now_ms, status, statuses, tidewater


class Desk:
    """A new market at 100, in which `other` offers 2 at 100 and bids for 2 at 98.5."""

    def __init__(self, link: Link, other: Link) -> None:
        self.link, self.coin = link, f"S{secrets.token_hex(3).upper()}"
        self.symbol = f"{self.coin}/USDC:USDC"
        tidewater("operator", "list-market", f"{self.coin}-PERP", 100, "--tick", "0.01", "--lot", "0.1")
        until(lambda: any(it["name"] == self.coin for it in link.info.meta()["universe"]))
        self.sdk, maker = link.sdk(link.key), other.sdk(other.key)
        self.mark("100")
        maker.order(self.coin, False, 2, 100, GTC)
        maker.order(self.coin, True, 2, 98.5, GTC)

    def mark(self, price: str) -> None:
        tidewater("operator", "price", f"{self.coin}-PERP", price)

    def exit(self, tpsl: str, trigger: float, size: float = 2, limit: float | None = None) -> Any:
        kind = {"trigger": {"triggerPx": trigger, "isMarket": limit is None, "tpsl": tpsl}}
        order = {"coin": self.coin, "is_buy": False, "sz": size, "limit_px": limit or trigger}
        return {**order, "order_type": kind, "reduce_only": True}

    def entry(self, price: float, tif: Any) -> Any:
        return {"coin": self.coin, "is_buy": True, "sz": 2, "limit_px": price, "order_type": tif, "reduce_only": False}

    def open(self) -> Any:
        return self.link.info.frontend_open_orders(self.link.address)

    def state(self, oid: int) -> Any:
        return self.link.info.query_order_by_oid(self.link.address, oid)["order"]["status"]

    def state_of(self, cloid: Cloid) -> tuple[str, int]:
        shown = self.link.info.query_order_by_cloid(self.link.address, cloid)["order"]
        return shown["status"], shown["order"]["oid"]


@pytest.fixture
def desk(link: Link, other: Link) -> Desk:
    return Desk(link, other)


def test_ccxt_places_moves_and_follows_a_stop_limit_as_freqtrade_does(desk: Desk) -> None:
    venue = ccxt.hyperliquid(desk.link.ccxt_settings())
    venue.create_order(desk.symbol, "limit", "buy", 2, 100)
    first = venue.create_order(desk.symbol, "limit", "sell", 2, 96, {"stopLossPrice": 97, "reduceOnly": True})
    # freqtrade closes its position on this error, and holds it with no stop on any other.
    with pytest.raises(ccxt.InvalidOrder, match="already reached"):
        venue.edit_order(first["id"], desk.symbol, "limit", "sell", 2, 98, {"stopLossPrice": 101, "reduceOnly": True})
    with pytest.raises(ccxt.InvalidOrder, match="tick"):
        venue.edit_order(first["id"], desk.symbol, "limit", "sell", 2, 98, {"stopLossPrice": 99.001})
    moved = venue.edit_order(
        first["id"], desk.symbol, "limit", "sell", 2, 98, {"stopLossPrice": 99, "reduceOnly": True}
    )
    [shown] = venue.fetch_open_orders(desk.symbol)
    assert [shown[it] for it in ("id", "type", "stopLossPrice", "price")] == [moved["id"], "limit", 99, 98]
    assert [venue.fetch_order(it["id"], desk.symbol)["status"] for it in (first, moved)] == ["canceled", "open"]
    desk.mark("99")
    until(lambda: venue.fetch_order(moved["id"], desk.symbol)["status"] == "closed")
    assert venue.fetch_order(moved["id"], desk.symbol)["filled"] == 2
    assert [it["price"] for it in venue.fetch_my_trades(desk.symbol) if it["order"] == moved["id"]] == [98.5]


def test_a_bracket_is_placed_whole_or_not_at_all_and_its_stop_ends_its_take_profit(desk: Desk) -> None:
    def bracket(*orders: Any) -> list[Any]:
        return statuses(desk.sdk.bulk_orders(list(orders), grouping="normalTpsl"))

    for orders, why in [
        ((desk.entry(99.5, IOC), desk.exit("tp", 105), desk.exit("sl", 99)), "could not immediately match"),
        ((desk.entry(100, GTC), desk.exit("tp", 105), desk.exit("sl", 101)), "Invalid TP/SL price"),
        ((desk.entry(100, GTC), desk.exit("tp", 105), desk.exit("sl", 0)), "above 0"),
        ((desk.entry(100, GTC), desk.entry(99, GTC)), "reduce-only trigger order"),
    ]:
        assert [why in it["error"] for it in bracket(*orders)] == [True] * len(orders)
        assert desk.open() == [] and desk.link.info.user_fills(desk.link.address) == []

    socket = desk.link.socket()
    socket.send(
        json.dumps({"method": "subscribe", "subscription": {"type": "orderUpdates", "user": desk.link.address}})
    )
    socket.recv()
    desk.mark("100")
    entry, *exits = bracket(desk.entry(100, GTC), desk.exit("tp", 105), desk.exit("sl", 99))
    profit, loss = (it["resting"]["oid"] for it in exits)
    assert "filled" in entry
    assert sorted(it["orderType"] for it in desk.open()) == ["Stop Market", "Take Profit Market"]
    desk.mark("99")
    told: dict[int, list[str]] = {}
    while sum(map(len, told.values())) < 5:
        for it in json.loads(socket.recv())["data"]:
            if it["order"]["oid"] in (entry["filled"]["oid"], profit, loss):
                told.setdefault(it["order"]["oid"], []).append(it["status"])
    assert (told[profit], told[loss]) == (["open", "siblingFilledCanceled"], ["open", "filled"])
    until(lambda: (desk.state(profit), desk.state(loss), desk.open()) == ("siblingFilledCanceled", "filled", []))


def test_a_positions_stops_follow_its_size_and_outlive_a_scheduled_cancel(desk: Desk) -> None:
    desk.sdk.order(desk.coin, True, 0.5, 100, IOC)
    cloid, pair = Cloid.from_int(7), [desk.exit("tp", 101, 0, limit=102), desk.exit("sl", 95, 0)]
    pair[0] = {**pair[0], "cloid": Cloid.from_int(8)}
    said = statuses(desk.sdk.bulk_orders([pair[0], {**pair[1], "cloid": cloid}], grouping="positionTpsl"))
    desk.sdk.order(desk.coin, True, 1.5, 100, IOC)
    desk.sdk.order(desk.coin, True, 1, 97, GTC)
    status(desk.sdk.bulk_modify_orders_new([{"oid": cloid, "order": {**desk.exit("sl", 96, 0), "cloid": cloid}}]))
    nonce = now_ms()
    desk.link.post(desk.link.signed({"type": "scheduleCancel", "time": nonce + 1}, nonce))
    until(lambda: len(desk.open()) == 2)
    shown = sorted((it["triggerCondition"], it["isPositionTpsl"]) for it in desk.open())
    assert shown == [("Price above 101", True), ("Price below 96", True)]
    desk.mark("101")
    until(lambda: desk.state(said[0]["resting"]["oid"]) == "triggered")
    assert desk.link.info.query_order_by_cloid(desk.link.address, pair[0]["cloid"])["order"]["status"] == "triggered"
    assert status(desk.sdk.cancel_by_cloid(desk.coin, cloid)) == "success"
    assert [(it["limitPx"], it["sz"]) for it in desk.open()] == [("102", "2")]


def test_a_rejected_modify_does_not_hide_a_stop_that_has_filled(desk: Desk) -> None:
    cloid = Cloid.from_int(1)
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    first = status(desk.sdk.bulk_orders([{**desk.exit("sl", 97), "cloid": cloid}]))["resting"]["oid"]
    trail: Any = [{"oid": first, "order": {**desk.exit("sl", 99), "cloid": cloid}}]
    moved = status(desk.sdk.bulk_modify_orders_new(trail))["resting"]["oid"]
    desk.mark("99")
    until(lambda: desk.state(moved) == "filled")
    assert "error" in status(desk.sdk.bulk_modify_orders_new(trail))
    assert desk.state_of(cloid) == ("filled", moved)


def test_a_modified_stop_that_is_rejected_as_it_fires_keeps_its_cloid(desk: Desk) -> None:
    cloid = Cloid.from_int(1)
    stop = {**desk.exit("sl", 99, 1_000_000, limit=98), "reduce_only": False, "cloid": cloid}
    desk.sdk.bulk_orders([stop])
    moved = status(desk.sdk.bulk_modify_orders_new([{"oid": cloid, "order": stop}]))["resting"]["oid"]
    desk.mark("99")
    until(lambda: desk.state(moved) == "rejected")
    assert desk.state_of(cloid) == ("rejected", moved)


@pytest.mark.parametrize("grouping, count", [("normalTpsl", 3), ("positionTpsl", 2)])
def test_ccxt_places_a_group_that_has_one_cloid_and_only_once(desk: Desk, grouping: str, count: int) -> None:
    venue, cloid = ccxt.hyperliquid(desk.link.ccxt_settings()), str(Cloid.from_int(1))
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    group = {"stopLoss": {"triggerPrice": 95}, "takeProfit": {"triggerPrice": 105}, "grouping": grouping}
    venue.create_order(desk.symbol, "limit", "buy", 1, 98, {**group, "clientOrderId": cloid})
    with pytest.raises(ccxt.ExchangeError, match="duplicate cloid"):
        venue.create_order(desk.symbol, "limit", "buy", 1, 98, {**group, "clientOrderId": cloid})
    assert sorted(it["cloid"] or "" for it in desk.open()) == [""] * (count - 1) + [cloid]
    assert status(desk.sdk.cancel_by_cloid(desk.coin, Cloid.from_int(1))) == "success"
    until(lambda: not desk.open())


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("price", [106, 106.001, None])
def test_no_modify_by_a_pairs_cloid_ends_its_second_exit(desk: Desk, is_cancelled: bool, price: float | None) -> None:
    cloid = Cloid.from_int(1)
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    exits = [{**it, "cloid": cloid} for it in (desk.exit("tp", 105), desk.exit("sl", 95))]
    profit, loss = (it["resting"]["oid"] for it in statuses(desk.sdk.bulk_orders(exits, grouping="positionTpsl")))
    if is_cancelled:
        desk.sdk.cancel(desk.coin, profit)
    moved = {**exits[0], "limit_px": price, "order_type": GTC} if price else desk.exit("tp", 106)
    rests = "resting" in status(desk.sdk.bulk_modify_orders_new([{"oid": cloid, "order": moved}]))
    assert rests == (not is_cancelled and price != 106.001)
    until(lambda: len(desk.open()) == 1 + rests)
    assert desk.state(loss) == "open"


def test_a_cancel_by_cloid_ends_both_exits_of_a_bracket_whose_entry_lacks_it(desk: Desk) -> None:
    exits = [{**it, "cloid": Cloid.from_int(1)} for it in (desk.exit("tp", 105), desk.exit("sl", 95))]
    entry = statuses(desk.sdk.bulk_orders([desk.entry(98, GTC), *exits], grouping="normalTpsl"))[0]["resting"]
    assert status(desk.sdk.cancel_by_cloid(desk.coin, Cloid.from_int(1))) == "success"
    assert [it["oid"] for it in desk.open()] == [entry["oid"]]


def test_an_exit_that_is_rejected_does_not_hide_its_pair_of_the_same_cloid(desk: Desk) -> None:
    cloid = Cloid.from_int(1)
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    exits = [{**desk.exit(*it), "cloid": cloid} for it in [("sl", 99, 2, 98), ("tp", 95)]]
    placed, rejected = statuses(desk.sdk.bulk_orders(exits, grouping="positionTpsl"))
    assert "error" in rejected
    desk.mark("99")
    until(lambda: not desk.open())
    assert desk.state_of(cloid) == ("filled", placed["resting"]["oid"])


def test_an_exit_is_answered_only_with_a_cloid_that_it_has(desk: Desk) -> None:
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    exits = [{**it, "cloid": Cloid.from_int(1)} for it in (desk.exit("tp", 105), desk.exit("sl", 95))]
    answered = [it["resting"] for it in statuses(desk.sdk.bulk_orders(exits, grouping="positionTpsl"))]
    assert {it["oid"]: it.get("cloid") for it in answered} == {it["oid"]: it["cloid"] for it in desk.open()}


def test_a_fired_stop_limit_is_listed_as_one(desk: Desk) -> None:
    oid = status(desk.sdk.bulk_orders([{**desk.exit("sl", 99, limit=101), "reduce_only": False}]))["resting"]["oid"]
    desk.mark("99")
    until(lambda: desk.state(oid) == "triggered")
    assert [it["orderType"] for it in desk.open()] == ["Stop Limit"]


def test_an_entry_gets_its_stop_though_the_client_hangs_up(desk: Desk) -> None:
    link, asset = desk.link, desk.sdk.info.name_to_asset(desk.coin)
    orders = [{**desk.entry(100, IOC), "sz": 0.1}, desk.exit("sl", 97, 0.1)]
    action = {"type": "order", "orders": [order_request_to_order_wire(it, asset) for it in orders], "grouping": "na"}
    for patience_ms in [2, 4, 6, 8, 12, 16, 24, 32, 64, 60_000]:
        with contextlib.suppress(requests.ReadTimeout):
            requests.post(f"{link.at(0)}/exchange", json=link.signed(action), timeout=(60, patience_ms / 1000))
    until(lambda: len(desk.open()) >= len(link.info.user_fills(link.address)) > 0)


def test_an_open_entry_lists_its_exits_as_children(desk: Desk) -> None:
    desk.sdk.order(desk.coin, True, 1, 100, IOC)
    status(desk.sdk.bulk_orders([desk.exit("sl", 95, size=1)]))
    group = [desk.entry(99, GTC), desk.exit("sl", 96), desk.exit("tp", 104)]
    entry, *exits = (it["resting"]["oid"] for it in statuses(desk.sdk.bulk_orders(group, grouping="normalTpsl")))
    info, user = desk.link.info, desk.link.address
    past = [it["order"] for it in info.historical_orders(user)]
    for listed in (desk.open(), past, [info.query_order_by_oid(user, entry)["order"]["order"]]):
        parents = {it["oid"]: {child["oid"] for child in it["children"]} for it in listed if it["children"]}
        assert parents == {entry: set(exits)}


@pytest.mark.parametrize("kind", ["modify", "batchModify"])
@pytest.mark.parametrize("by_cloid", [False, True])
def test_a_modify_that_always_places_does_so_once_whether_or_not_its_order_is_open(
    desk: Desk, kind: str, by_cloid: bool
) -> None:
    link, cloid = desk.link, Cloid.from_int(7)
    desk.sdk.order(desk.coin, True, 2, 100, IOC)
    oid = status(desk.sdk.bulk_orders([desk.exit("sl", 95) | {"cloid": cloid}]))["resting"]["oid"]
    for level, is_gone in ((96, False), (97, True)):
        if is_gone:
            desk.sdk.cancel(desk.coin, oid)
        stop = desk.exit("sl", level) | {"cloid": cloid}
        order = order_request_to_order_wire(stop, desk.sdk.info.name_to_asset(desk.coin))
        change = {"oid": cloid.to_raw() if by_cloid else oid, "order": order}
        request = link.signed({"type": kind, **(change if kind == "modify" else {"modifies": [change]}), "a": True})
        first, again = (link.post(request, gateway).json() for gateway in (0, 1))
        [now] = desk.open()
        assert (first["status"], again, float(now["triggerPx"])) == ("ok", first, level)
        oid = now["oid"]
