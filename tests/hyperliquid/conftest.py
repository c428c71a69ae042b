"""Hyperliquid's own clients, unmodified, against the running venue in $TIDEWATER_DIR. `cargo test` starts one."""

import os
import socket
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from venue import CA, Link

os.environ.update(REQUESTS_CA_BUNDLE=CA, WEBSOCKET_CLIENT_CA_BUNDLE=CA, no_proxy="*")


@pytest.fixture(autouse=True)
def only_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    """Both clients default to Hyperliquid's hosts, which no slip in a test may reach."""
    resolve = socket.getaddrinfo

    def guarded(host: str, *args: Any, **options: Any) -> Any:
        assert host in ("127.0.0.1", "localhost"), host
        return resolve(host, *args, **options)

    monkeypatch.setattr(socket, "getaddrinfo", guarded)


@pytest.fixture
def new_link() -> Iterator[Callable[[], Link]]:
    links: list[Link] = []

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
