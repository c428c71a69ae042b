"""Who may read and trade, and how often a signature counts."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import websocket
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.info import Info
from hyperliquid.utils.error import ClientError
from hyperliquid.utils.signing import sign_agent
from hyperliquid.utils.types import Cloid
from patience import GATEWAYS, settle
from venue import GTC, IOC, Link, bid, now_ms, socket_to, status

CURVE_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def test_a_resent_request_runs_once_at_any_gateway(link: Link, other: Link) -> None:
    other.rest(False, 0.01, 50_100)
    request = link.signed(bid(50_100, IOC))
    with ThreadPoolExecutor() as pool:
        replies = list(pool.map(lambda gateway: link.post(request, gateway).json(), range(len(GATEWAYS))))
    # The other signature that anybody can work out from this one.
    r, s, v = request["signature"].values()
    replies.append(
        link.post({**request, "signature": {"r": r, "s": hex(CURVE_ORDER - int(s, 16)), "v": 55 - v}}).json()
    )
    assert status(replies[0])["filled"]["avgPx"] == "50100" and all(reply == replies[0] for reply in replies)
    assert len(link.info.user_fills(link.address)) == 1

    cloid = Cloid.from_int(1)
    link.rest(True, 0.001, 49_000, cloid=cloid)
    modify = {"oid": cloid.to_raw(), "order": bid(49_001)["orders"][0]}
    request = link.signed({"type": "batchModify", "modifies": [modify]})
    modified = status(link.post(request).json())
    assert status(link.post(request, 1).json()) == modified
    settle()
    assert link.info.open_orders(link.address)[0]["oid"] == modified["resting"]["oid"]

    # An old cancel does not reach a newer order with its cloid.
    request = link.signed({"type": "cancelByCloid", "cancels": [{"asset": 0, "cloid": cloid.to_raw()}]})
    assert status(link.post(request).json()) == "success"
    link.rest(True, 0.001, 49_002, cloid=cloid)
    assert status(link.post(request, 2).json()) == "success"
    settle()
    assert link.open_prices() == ["49002"]


def test_requests_of_one_millisecond_all_run(link: Link) -> None:
    # Four such batches nearly always want some of the same keys, and there are always enough.
    nonce, batches = now_ms(), [{**bid(0), "orders": bid(48_000 + at)["orders"] * 600} for at in range(4)]
    for request in [link.signed(batch, nonce) for batch in batches] * 2:
        link.post(request)
    assert link.open_prices() == sorted([str(48_000 + at) for at in range(4)] * 600)


def test_a_second_call_with_the_same_cloid_runs_once(link: Link, other: Link) -> None:
    elsewhere, resting, taking = link.sdk(link.key, 3), Cloid.from_int(1), Cloid.from_int(2)
    link.rest(True, 0.001, 49_000, cloid=resting)
    assert "duplicate cloid" in status(elsewhere.order("BTC", True, 0.001, 49_000, GTC, cloid=resting))["error"]
    other.rest(False, 0.01, 50_100, cloid=resting)
    assert "filled" in status(link.exchange.order("BTC", True, 0.001, 50_100, IOC, cloid=taking))
    assert "duplicate cloid" in status(elsewhere.order("BTC", True, 0.001, 50_100, IOC, cloid=taking))["error"]
    assert link.info.query_order_by_cloid(link.address, taking)["order"]["status"] == "filled"
    assert link.info.query_order_by_cloid(link.address, resting)["order"]["status"] == "open"


def test_a_signature_means_only_what_was_signed(link: Link, other: Link) -> None:
    request = link.signed(bid(49_000), expires=now_ms() + 14_000)
    for changed in [{"action": bid(49_001)}, {"nonce": request["nonce"] + 1}, {"expiresAfter": None}]:
        assert "the signer is neither" in link.post({**request, **changed}).json()["response"]
    assert "the signer is neither" in other.post(request).json()["response"]
    # As anybody could send who had seen it at another venue.
    assert requests.post(f"{GATEWAYS[0]}/exchange", json=request).status_code == 401

    oid = link.rest(True, 0.001, 48_000)
    modify = {"type": "batchModify", "modifies": [{"oid": oid, "order": bid(49_000)["orders"][0]}]}
    for request, why in [
        (link.signed(bid(49_000), now_ms() - 20_000), "never ran"),
        (link.signed(bid(49_000), now_ms() + 3_600_000), "ahead of the venue's clock"),
        (link.signed(modify, expires=now_ms() - 2_000), "expired"),
    ]:
        assert why in status(link.post(request).json())["error"]
    assert "never placed" in status(other.exchange.modify_order(oid, "BTC", True, 0.001, 49_000, GTC))["error"]
    assert "never placed" in status(other.exchange.cancel("BTC", oid))["error"]
    assert (link.open_prices(), other.open_prices()) == (["48000"], [])


def test_an_agent_trades_until_it_is_replaced(link: Link) -> None:
    def approval(address: str) -> dict[str, object]:
        action = {"type": "approveAgent", "agentAddress": address, "agentName": "bot", "nonce": now_ms()}
        return {"signature": sign_agent(link.wallet, action, False), "action": action, "nonce": action["nonce"]}

    key = Account.create().key.hex()
    first = approval(Account.from_key(key).address)
    assert link.post(first).json()["status"] == "ok"
    agent = link.sdk(key, 1)
    assert status(agent.cancel("BTC", link.rest(True, 0.001, 49_000))) == "success"
    assert "may approve" in agent.approve_agent("another")[0]["response"]

    _, key = link.exchange.approve_agent("bot")
    # Not with a fresh nonce around it, either.
    link.post({**first, "nonce": now_ms()}, 2)
    assert "the signer is neither" in agent.order("BTC", True, 0.001, 49_000, GTC)["response"]
    agent = link.sdk(key, 1)
    assert "resting" in status(agent.order("BTC", True, 0.001, 49_000, GTC))
    [listed] = link.info.extra_agents(link.address)
    assert (listed["name"], listed["address"]) == ("bot", agent.wallet.address.lower())

    assert link.post(approval("0x" + "00" * 20)).json()["status"] == "ok"
    assert "the signer is neither" in agent.order("BTC", True, 0.001, 49_000, GTC)["response"]


def test_a_request_keeps_its_outcome_once_its_agent_is_replaced(link: Link) -> None:
    link.wallet = Account.from_key(link.exchange.approve_agent("bot")[1])
    sent, unsent = link.signed(bid(49_000)), link.signed(bid(49_001))
    first = link.post(sent).json()
    cancel = link.signed({"type": "cancel", "cancels": [{"a": 0, "o": status(first)["resting"]["oid"]}]})
    assert status(link.post(cancel).json()) == "success"
    link.exchange.approve_agent("bot")
    assert link.post(sent, 1).json() == first
    assert status(link.post(cancel, 1).json()) == "success"
    assert "the signer is neither" in link.post(unsent).text
    assert link.open_prices() == []


def test_another_links_order_is_not_called_gone_by_its_cloid(link: Link, other: Link) -> None:
    cloid = Cloid.from_int(1)
    link.rest(True, 0.001, 49_900, cloid=cloid)
    made = json.loads(link.as_owner("link", "--account", link.account, "--json"))
    second = Exchange(Account.from_key(made["private_key"]), made["url"])
    assert "another key" in status(second.cancel_by_cloid("BTC", cloid))["error"]
    assert "another key" in status(second.modify_order(cloid, "BTC", True, 0.001, 49_000, GTC))["error"]
    other.take(False, 0.001, 49_900)
    assert "never placed" in status(second.cancel_by_cloid("BTC", cloid))["error"]


def test_a_cloid_is_shown_only_to_its_own_link(link: Link, other: Link) -> None:
    cloid = Cloid.from_int(1)
    link.rest(True, 0.001, 49_900, cloid=cloid)
    made = json.loads(link.as_owner("link", "--account", link.account, "--json"))
    second, address = Info(made["url"], skip_ws=True), made["address"]
    assert [it["cloid"] for it in second.open_orders(address)] == [None]
    assert second.query_order_by_cloid(address, cloid)["status"] == "unknownOid"
    other.take(False, 0.001, 49_900)
    assert second.query_order_by_cloid(address, cloid)["status"] == "unknownOid"
    assert [it.get("cloid") for it in second.user_fills(address)] == [None]


def test_accounts_are_private_and_their_owner_can_end_a_link(link: Link, other: Link) -> None:
    def refusal(url: str) -> int:
        with pytest.raises(ClientError) as raised:
            Info(url, skip_ws=True).user_state(link.address)
        return raised.value.error_code

    def subscribed(url: str) -> websocket.WebSocket:
        socket = socket_to(url)
        socket.send(json.dumps({"method": "subscribe", "subscription": {"type": "orderUpdates", "user": link.address}}))
        return socket

    assert (refusal(GATEWAYS[0]), refusal(other.url), refusal(link.url[:-32] + "0" * 32)) == (401, 403, 401)
    assert refusal(other.url.replace(f"/{other.account}-{other.address}", f"/{link.account}-{link.address}")) == 401
    for url in (GATEWAYS[0], other.url):
        assert "accounts are private" in json.loads(subscribed(url).recv())["data"]

    socket = subscribed(link.url)
    assert json.loads(socket.recv())["channel"] == "subscriptionResponse"
    link.as_owner("place", "buy", "0.001", "BTC-PERP", "48000", "--account", link.account)
    [update] = json.loads(socket.recv())["data"]
    assert "another key" in status(link.exchange.cancel("BTC", update["order"]["oid"]))["error"]

    link.as_owner("revoke", link.sender, "--account", link.account)
    assert "revoked" in json.loads(socket.recv())["data"] and socket.recv() == ""
    assert refusal(link.url) == 403
    assert "no authority" in status(link.exchange.order("BTC", True, 0.001, 49_000, GTC))["error"]
    link.as_owner("cancel-all")
    link.retire()
    assert refusal(link.url) == 401
