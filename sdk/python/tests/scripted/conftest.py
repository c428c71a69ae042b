"""The client takes a gateway that is late by 30 ms for a failing one, and a script must not seem late because
the machine was."""

import asyncio
import selectors
import socket
import time
from collections.abc import Callable
from typing import Any

import pytest

TICK_S = 0.005
TURN_S = 0.000_01


@pytest.fixture(autouse=True)
def pause(monkeypatch: pytest.MonkeyPatch) -> Callable[[float], None]:
    """Time passes only while the event loop has nothing to do, and by no more than it meant to wait. A test
    calls this to block the event loop for so many seconds."""
    select, now_ns = selectors.DefaultSelector.select, time.monotonic_ns()
    boot_ns = time.time_ns() - now_ns

    def wait(selector: selectors.DefaultSelector, timeout: float | None = None) -> Any:
        nonlocal now_ns
        wait_s = TICK_S if timeout is None else min(timeout, TICK_S)
        events = select(selector, wait_s)
        now_ns += round(1e9 * (TURN_S if events else TURN_S + wait_s))
        return events

    def block(span_s: float) -> None:
        nonlocal now_ns
        now_ns += round(1e9 * span_s)

    async def resolve_without_a_thread(_: object, *args: Any, **options: Any) -> Any:
        return socket.getaddrinfo(*args, **options)

    monkeypatch.setattr(selectors.DefaultSelector, "select", wait)
    monkeypatch.setattr(asyncio.BaseEventLoop, "getaddrinfo", resolve_without_a_thread)
    monkeypatch.setattr(time, "monotonic_ns", lambda: now_ns)
    monkeypatch.setattr(time, "monotonic", lambda: now_ns / 1e9)
    monkeypatch.setattr(time, "time_ns", lambda: boot_ns + now_ns)
    monkeypatch.setattr(time, "time", lambda: (boot_ns + now_ns) / 1e9)
    return block
