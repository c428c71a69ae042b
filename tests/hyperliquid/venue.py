"""Customers of the venue, made with its command line, and clients that are pointed at it."""

import contextlib
import csv
import json
import os
import secrets
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import requests
import websocket
from eth_account import Account
from hyperliquid.exchange import Exchange
from hyperliquid.utils.signing import sign_l1_action
from patience import CA, FOLDER, GATEWAYS, PATIENCE_S, settle

GTC, ALO, IOC = ({"limit": {"tif": tif}} for tif in ("Gtc", "Alo", "Ioc"))


# Each market that the running test has priced, with the command that did it. Prices are posted one at a time.
_last_prices: dict[object, tuple[object, ...]] = {}
_pricing = threading.Lock()


def _run(words: tuple[object, ...]) -> str:
    command = [os.environ["TIDEWATER"], *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done
    return done.stdout


def tidewater(*words: object) -> str:
    if words[:2] == ("operator", "price"):
        with _pricing:
            said, _last_prices[words[2]] = _run(words), words
    else:
        if words[:2] == ("operator", "delist"):
            with _pricing:
                _last_prices.pop(words[2], None)
        said = _run(words)
    if words[0] != "keygen":
        settle()
    return said


@contextlib.contextmanager
def prices_repeated() -> Iterator[None]:
    """Repeats each market's last price, as an oracle does. On a slow machine the market would otherwise go stale."""
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.wait(5):
            for market in list(_last_prices):
                with _pricing:
                    if market in _last_prices:
                        _run(_last_prices[market])

    with ThreadPoolExecutor() as pool:
        repeating = pool.submit(repeat)
        try:
            yield
        finally:
            is_over.set()
            with _pricing:
                _last_prices.clear()
        repeating.result()


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def statuses(reply: Any) -> list[Any]:
    assert reply["status"] == "ok", reply
    return reply["response"]["data"]["statuses"]


def status(reply: Any) -> Any:
    [only] = statuses(reply)
    return only


def bid(price: int, tif: Any = GTC) -> dict[str, Any]:
    """An action that buys one lot."""
    order = {"a": 0, "b": True, "p": str(price), "s": "0.001", "r": False, "t": tif}
    return {"type": "order", "orders": [order], "grouping": "na"}


def socket_to(url: str) -> websocket.WebSocket:
    options = {"ca_certs": CA, "cert_reqs": ssl.CERT_REQUIRED}
    return websocket.create_connection(url.replace("https", "wss", 1) + "/ws", PATIENCE_S, sslopt=options)


class Link:
    """A new customer with 100,000, who has run `tidewater link`."""

    def __init__(self) -> None:
        self.owner = f"customer-{secrets.token_hex(4)}"
        customers = FOLDER / f"{self.owner}.csv"
        customers.write_text(f"public_key,deposit\n{tidewater('keygen', self.owner).strip()},100000\n")
        enrolled = tidewater("operator", "enrol", customers, "--total", 100_000)
        [row] = csv.DictReader(enrolled.splitlines())
        self.account, self.holder = row["account"], row["sender"]
        made = json.loads(self.as_owner("link", "--account", self.account, "--json"))
        self.url, self.address, self.key, self.sender = (made[it] for it in ("url", "address", "private_key", "sender"))
        self.wallet = Account.from_key(self.key)
        self.exchange = self.sdk(self.key)
        self.info = self.exchange.info

    def as_owner(self, *words: object) -> str:
        return tidewater(*words, "--as", self.owner)

    def retire(self) -> None:
        self.as_owner("retire-key", self.sender)

    def at(self, gateway: int) -> str:
        return self.url.replace(GATEWAYS[0], GATEWAYS[gateway])

    def sdk(self, key: str, gateway: int = 0) -> Exchange:
        return Exchange(Account.from_key(key), self.at(gateway), account_address=self.address, timeout=PATIENCE_S)

    def ccxt_settings(self) -> dict[str, Any]:
        sockets = {"public": self.url.replace("https", "wss", 1) + "/ws"}
        return {
            "walletAddress": self.address,
            "privateKey": self.key,
            "urls": {"api": {"public": self.url, "private": self.url, "ws": sockets}},
            "requests_trust_env": True,
            "cafile": CA,
            "enableRateLimit": False,
            "timeout": PATIENCE_S * 1000,
        }

    def signed(self, action: Any, nonce: int | None = None, expires: int | None = None) -> dict[str, Any]:
        nonce = nonce or now_ms()
        signature = sign_l1_action(self.wallet, action, None, nonce, expires, False)
        return {"action": action, "nonce": nonce, "signature": signature, "expiresAfter": expires}

    def post(self, request: Any, gateway: int = 0) -> requests.Response:
        return requests.post(f"{self.at(gateway)}/exchange", json=request, timeout=PATIENCE_S)

    def socket(self) -> websocket.WebSocket:
        return socket_to(self.url)

    def rest(self, is_buy: bool, size: float, price: float, **more: Any) -> int:
        return status(self.exchange.order("BTC", is_buy, size, price, GTC, **more))["resting"]["oid"]

    def take(self, is_buy: bool, size: float, price: float) -> Any:
        return status(self.exchange.order("BTC", is_buy, size, price, IOC))

    def open_prices(self) -> list[str]:
        return sorted(order["limitPx"] for order in self.info.open_orders(self.address))


class Counterparty(Link):
    """Another customer. Its reply says nothing of what the first can read yet, so it waits until all can."""

    def rest(self, is_buy: bool, size: float, price: float, **more: Any) -> int:
        oid = super().rest(is_buy, size, price, **more)
        settle()
        return oid

    def take(self, is_buy: bool, size: float, price: float) -> Any:
        said = super().take(is_buy, size, price)
        settle()
        return said
