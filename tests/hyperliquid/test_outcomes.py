"""What a request is told of itself is true, and stays true."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import ccxt
import pytest
import websocket
from eth_utils import keccak
from hyperliquid.utils.error import ClientError
from hyperliquid.utils.signing import action_hash
from hyperliquid.utils.types import Cloid
from patience import settle
from venue import ALO, GTC, IOC, Link, bid, now_ms, status, statuses, tidewater


def modifies(*pairs: tuple[int | str, int]) -> dict[str, object]:
    return {"type": "batchModify", "modifies": [{"oid": old, "order": bid(price)["orders"][0]} for old, price in pairs]}


def with_one_key(link: Link, action_of: Callable[[Any], Any]) -> list[Any]:
    """Two requests with one nonce and `expiresAfter`, whose orders are equal but for spelling, and share a key."""
    spellings = [{"p": "48000.0" + "0" * price, "s": "0.001" + "0" * size} for price in range(5) for size in range(4)]
    actions = [action_of({**bid(0)["orders"][0], **it}) for it in spellings]
    for nonce in range(now_ms(), 0, -1):
        seen: dict[int, Any] = {}
        for action in actions:
            salt = keccak(action_hash(action, None, nonce, nonce + 15_000) + bytes.fromhex(link.address[2:]))
            if (earlier := seen.setdefault(int.from_bytes(salt[:2], "little") % 4_096, action)) is not action:
                return [link.signed(it, nonce, nonce + 15_000) for it in (earlier, action)]
    raise AssertionError("a millisecond has only 4,096 keys")


@pytest.mark.parametrize("lifetime_ms", [None, 9_000])
def test_no_two_requests_share_an_order(link: Link, lifetime_ms: int | None) -> None:
    # They have more equal orders than a millisecond has keys.
    nonce, batches = now_ms(), [{**bid(0), "orders": bid(48_000, ALO)["orders"] * count} for count in range(600, 607)]
    requests = [link.signed(batch, nonce, lifetime_ms and nonce + lifetime_ms) for batch in batches]
    told = [
        it["resting"]["oid"] for request in requests for it in statuses(link.post(request).json()) if "resting" in it
    ]
    assert len(told) >= 600 and sorted(told) == sorted(it["oid"] for it in link.info.open_orders(link.address))


@pytest.mark.parametrize("kind", ["order", "by oid", "by cloid"])
def test_no_two_requests_share_an_order_that_has_a_cloid_or_an_old_order(link: Link, kind: str) -> None:
    cloid = Cloid.from_int(1)
    if kind == "order":
        first, second = with_one_key(link, lambda it: {**bid(0), "orders": [{**it, "c": cloid.to_raw()}]})
    else:
        oid = link.rest(True, 0.001, 49_000, cloid=cloid)
        old = oid if kind == "by oid" else cloid.to_raw()
        first, second = with_one_key(link, lambda it: {"type": "batchModify", "modifies": [{"oid": old, "order": it}]})
    told = [status(link.post(it).json()) for it in (first, second, first)]
    assert "resting" in told[0] and "error" in told[1] and told[2] == told[0]


def test_a_modify_that_came_too_late_does_not_hide_a_fill(link: Link, other: Link) -> None:
    cloid = Cloid.from_int(1)
    oid = link.rest(True, 0.001, 49_000, cloid=cloid)
    other.take(False, 0.001, 49_000)
    for name in (oid, cloid):
        assert (
            "never placed"
            in status(link.exchange.modify_order(name, "BTC", True, 0.001, 49_001, GTC, cloid=cloid))["error"]
        )
        found = link.info.query_order_by_cloid(link.address, cloid)["order"]
        assert (found["order"]["oid"], found["status"]) == (oid, "filled")


def test_a_rejected_modify_does_not_hide_what_its_order_had_filled(link: Link, other: Link) -> None:
    cloid = Cloid.from_int(1)
    oid = link.rest(True, 0.01, 49_000, cloid=cloid)
    other.take(False, 0.009, 49_000)
    assert "margin" in status(link.exchange.modify_order(cloid, "BTC", True, 1_000, 49_001, GTC, cloid=cloid))["error"]
    found = link.info.query_order_by_cloid(link.address, cloid)["order"]
    assert [found["status"], *(found["order"][it] for it in ("oid", "origSz", "sz"))] == [
        "canceled",
        oid,
        "0.01",
        "0.001",
    ]


def test_a_large_modify_by_cloid_gets_its_first_outcome_again(link: Link) -> None:
    cloids = [Cloid.from_int(at).to_raw() for at in range(200)]
    link.post(link.signed({**bid(0), "orders": [{**bid(48_000, ALO)["orders"][0], "c": it} for it in cloids]}))
    request = link.signed(modifies(*((it, 48_001) for it in cloids)))
    first = statuses(link.post(request).json())
    assert all("resting" in it for it in first) and statuses(link.post(request, 1).json()) == first


def test_a_modify_by_cloid_takes_an_order_with_a_later_nonce_unless_it_was_told_of_none(link: Link) -> None:
    cloid, nonce = Cloid.from_int(1), now_ms() - 10
    # Both are older than the order. The one that misses cancels the cloid, which stops what is older than itself.
    missed, earlier = (link.signed(modifies((cloid.to_raw(), 48_000 + at)), nonce + at) for at in range(2))
    assert "never placed" in status(link.post(missed).json())["error"]
    link.rest(True, 0.001, 49_000, cloid=cloid)
    assert "error" in status(link.post(missed, 1).json()) and link.open_prices() == ["49000"]
    assert "resting" in status(link.post(earlier).json()) and link.open_prices() == ["48001"]


def test_modifies_that_overlap_leave_their_order_live(link: Link) -> None:
    cloid = Cloid.from_int(1)
    link.rest(True, 0.001, 49_000, cloid=cloid)
    with ThreadPoolExecutor() as pool:
        for turn in range(60):
            requests = [
                link.signed(modifies((cloid.to_raw(), 48_000 + 2 * turn + at)), now_ms() + at) for at in range(2)
            ]
            first = pool.submit(link.post, requests[0])
            time.sleep(turn % 15 / 1_000)
            link.post(requests[1])
            first.result()
            assert len(link.open_prices()) == 1


def test_an_order_that_a_modify_has_called_gone_does_not_rest(link: Link) -> None:
    cloid, nonce = Cloid.from_int(1).to_raw(), now_ms()
    on_its_way = link.signed({**bid(0), "orders": [{**bid(48_000, ALO)["orders"][0], "c": cloid}]}, nonce - 1)
    assert "never placed" in status(link.post(link.signed(modifies((cloid, 48_001)), nonce)).json())["error"]
    link.post(on_its_way)
    assert link.open_prices() == []


def test_order_updates_show_an_end_that_comes_while_they_are_set_up(link: Link) -> None:
    for _ in range(6):
        oid, socket = link.rest(True, 0.001, 49_000), link.socket()
        cancel = link.signed({"type": "cancel", "cancels": [{"a": 0, "o": oid}]})
        for kind in ("userFills", "orderUpdates"):
            socket.send(json.dumps({"method": "subscribe", "subscription": {"type": kind, "user": link.address}}))
        socket.send(json.dumps({"method": "post", "id": 1, "request": {"type": "action", "payload": cancel}}))
        seen, last = [], None
        while (last, "open") not in seen:
            heard = json.loads(socket.recv())
            if heard["channel"] == "post":
                last = link.rest(True, 0.001, 48_000)
            elif heard["channel"] == "orderUpdates":
                seen += [(it["order"]["oid"], it["status"]) for it in heard["data"]]
        assert seen.count((oid, "canceled")) == 1
        socket.close()


def test_a_builders_fee_is_refused_since_none_is_charged(link: Link, other: Link) -> None:
    other.rest(False, 0.001, 50_000)
    builder = other.address.lower()
    assert link.post(link.signed({**bid(50_000, IOC), "builder": {"b": builder, "f": 100}})).status_code == 422
    assert link.info.user_fills(link.address) == []
    with pytest.raises(ClientError, match="not offered"):
        link.exchange.approve_builder_fee(builder, "0.001%")
    assert link.exchange.approve_builder_fee(builder, "0%")["status"] == "ok"
    assert "filled" in status(link.post(link.signed({**bid(50_000, IOC), "builder": {"b": builder, "f": 0}})).json())


def test_ccxt_is_told_that_its_own_fee_is_not_offered_and_trades_without_it(link: Link) -> None:
    venue = ccxt.hyperliquid(link.ccxt_settings())
    venue.create_order("BTC/USDC:USDC", "limit", "buy", 0.001, 49_000)
    assert json.loads(venue.last_request_body)["action"].get("builder", {"f": 0})["f"] == 0
    assert link.open_prices() == ["49000"]


def test_ccxts_builder_fee_is_refused_like_any_other(link: Link) -> None:
    venue = ccxt.hyperliquid({**link.ccxt_settings(), "options": {"approvedBuilderFee": True}})
    with pytest.raises(ccxt.ExchangeError, match="builder's fee is not offered"):
        venue.create_order("BTC/USDC:USDC", "limit", "buy", 0.001, 49_000)
    assert link.open_prices() == []


@pytest.mark.parametrize("tif", [GTC, ALO, IOC])
def test_an_unanswered_order_is_unknown_elsewhere_and_a_cancel_stops_it(link: Link, other: Link, tif: Any) -> None:
    other.rest(False, 0.001, 50_000)
    cloid, elsewhere = Cloid.from_int(1), link.sdk(link.key, 1)
    order = {**bid(49_999 if tif == ALO else 50_000, tif)["orders"][0], "c": cloid.to_raw()}
    held_up = link.signed({**bid(0), "orders": [order]}, now_ms() - 1)
    assert elsewhere.info.query_order_by_cloid(link.address, cloid)["status"] == "unknownOid"
    assert "never placed" in status(elsewhere.cancel_by_cloid("BTC", cloid))["error"]
    assert elsewhere.info.query_order_by_cloid(link.address, cloid)["status"] == "unknownOid"
    assert "cancel" in status(link.post(held_up).json())["error"]
    assert "resting" in status(elsewhere.order("BTC", True, 0.001, 49_000, GTC, cloid=cloid))
    settle()
    assert (link.open_prices(), link.info.user_fills(link.address)) == (["49000"], [])


def test_a_modify_with_bad_terms_cancels_the_old_order(link: Link) -> None:
    cloid = Cloid.from_int(1)
    for size, price, is_by_cloid in [(0.001, 49_000.5, False), (0.0015, 49_000, True), (0, 49_000, False)]:
        oid = link.rest(True, 0.001, 49_000, cloid=cloid)
        assert "error" in status(
            link.exchange.modify_order(cloid if is_by_cloid else oid, "BTC", True, size, price, GTC)
        )
        assert link.open_prices() == []


def test_disconnect_closes_the_sockets_of_a_link(link: Link) -> None:
    idle, following = link.socket(), link.socket()
    following.send(json.dumps({"method": "subscribe", "subscription": {"type": "orderUpdates", "user": link.address}}))
    assert json.loads(following.recv())["channel"] == "subscriptionResponse"
    tidewater("operator", "disconnect", link.holder)
    for socket in (following, idle):
        assert "logged out" in json.loads(socket.recv())["data"]
        assert socket.recv_data(control_frame=True)[0] == websocket.ABNF.OPCODE_CLOSE
