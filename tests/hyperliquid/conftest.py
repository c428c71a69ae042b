"""Hyperliquid's own clients, unmodified, against the running venue in $TIDEWATER_DIR. `cargo test` starts one."""

import os
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from patience import CA
from venue import Counterparty, Link, prices_repeated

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
def clear_of_the_hour() -> None:
    """Funding changes balances as each hour ends, and candles begin anew."""
    if (left_s := -time.time() % 3600) < 60:
        time.sleep(left_s + 1)


@pytest.fixture(autouse=True)
def markets_stay_priced() -> Iterator[None]:
    with prices_repeated():
        yield


@pytest.fixture
def new_link() -> Iterator[Callable[..., Link]]:
    links: list[Link] = []

    def make(kind: type[Link] = Link) -> Link:
        links.append(kind())
        return links[-1]

    yield make
    for link in links:
        link.retire()


@pytest.fixture
def link(new_link: Callable[[], Link]) -> Link:
    return new_link()


@pytest.fixture
def other(new_link: Callable[..., Link]) -> Link:
    return new_link(Counterparty)
