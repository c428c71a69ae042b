"""Hyperliquid's own clients, unmodified, against the running venue in $TIDEWATER_DIR. `cargo test` starts one."""

import json
import os
import socket
from collections.abc import Callable, Iterator
from typing import Any

import pytest
import requests
from patience import CA, is_open, take_turn, until
from venue import Link

os.environ.update(REQUESTS_CA_BUNDLE=CA, WEBSOCKET_CLIENT_CA_BUNDLE=CA, no_proxy="*")


@pytest.fixture(autouse=True)
def only_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    """Both clients default to Hyperliquid's hosts, which no slip in a test may reach."""
    resolve = socket.getaddrinfo

    def guarded(host: str, *args: Any, **options: Any) -> Any:
        assert host in ("127.0.0.1", "localhost"), host
        return resolve(host, *args, **options)

    monkeypatch.setattr(socket, "getaddrinfo", guarded)


@pytest.fixture(autouse=True)
def patient_requests(monkeypatch: pytest.MonkeyPatch, links: list[Link]) -> None:
    """Both clients send through `requests`, which here waits out a lagging replica and an outage."""
    send = requests.Session.send

    def patiently(session: requests.Session, request: Any, **options: Any) -> requests.Response:
        connection, _, route = request.url.rpartition("/")
        take_turn(connection.rstrip("/"), writes=route == "exchange")
        if route == "exchange":
            until(is_open)
        # The same signed request gets its first outcome.
        if (reply := send(session, request, **options)).status_code in (503, 504):
            until(is_open)
            reply = send(session, request, **options)
        if route == "exchange" and "is reopening" in reply.text:
            until(is_open)
            [link] = [it for it in links if it.address in request.url]
            request.prepare_body(None, None, link.signed(json.loads(request.body)["action"]))
            reply = send(session, request, **options)
        return reply

    monkeypatch.setattr(requests.Session, "send", patiently)


@pytest.fixture
def links() -> list[Link]:
    return []


@pytest.fixture
def new_link(links: list[Link]) -> Iterator[Callable[[], Link]]:
    def make() -> Link:
        links.append(Link())
        return links[-1]

    yield make
    for link in links:
        link.retire()


@pytest.fixture
def link(new_link: Callable[[], Link]) -> Link:
    return new_link()


@pytest.fixture
def other(new_link: Callable[[], Link]) -> Link:
    return new_link()
