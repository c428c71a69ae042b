"""The life of one connection: the greeting, every sender's login, and the reading and writing."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import NoReturn

from . import _wire as wire
from ._connection import Connection, LeaveGateway
from ._dial import open_socket
from ._link import Link

_PINGS_PER_SILENCE = 4
_LOGINS_IN_FLIGHT = 64
_TURNS = 8


async def run(link: Link, gateway: str, ready: Callable[[Connection], None]) -> None:
    """Calls `ready` once the first senders are logged in. The exception says why the connection ended."""
    began_s = time.monotonic()
    async with _timeout_while_running(link.options.silence_s):
        socket = await open_socket(gateway, link.tls, link.options.ca_file is not None)
    try:
        async with _timeout_while_running(link.options.silence_s):
            hello = wire.decode(await socket.recv())[0]
        if not isinstance(hello, wire.Hello) or hello.version != wire.PROTOCOL_VERSION:
            raise LeaveGateway(f"it began with {hello}")
        if link.has_one_address and link.first and link.first.gateway == hello.gateway:
            raise LeaveGateway("it led to the same gateway again")
        link.clock.observe(hello.height, hello.time_ms, time.monotonic() - began_s)
        await _serve(link, Connection(socket, hello), ready)
    finally:
        # A closing handshake would wait for a gateway that may be frozen.
        socket.transport.abort()


@contextlib.asynccontextmanager
async def _timeout_while_running(limit_s: float) -> AsyncIterator[None]:
    """Counts its own turns, so that a blocked event loop uses up one at most."""

    async def count() -> None:
        for _ in range(_TURNS):
            await asyncio.sleep(limit_s / _TURNS)
        timeout.reschedule(0)

    async with asyncio.timeout(None) as timeout:
        counting = asyncio.create_task(count())
        try:
            yield
        finally:
            counting.cancel()


async def _serve(link: Link, connection: Connection, ready: Callable[[Connection], None]) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(connection.read())
            tasks.create_task(connection.write())
            tasks.create_task(connection.give_up_on_overdue_calls())
            watch = tasks.create_task(_watch(connection, link.options.silence_s))
            # Thousands of logins take seconds, which no cancel may wait for.
            await _log_in(link, connection, list(link.keys)[:_LOGINS_IN_FLIGHT])
            watch.cancel()
            ready(connection)
            tasks.create_task(_keep_logged_in(link, connection))
            while await connection.unavailable.wait() and not link.may_leave(connection):
                connection.unavailable.clear()
            raise LeaveGateway("it cannot reach a quorum")
    finally:
        connection.close()


async def _watch(connection: Connection, silence_s: float) -> NoReturn:
    """Pings a gateway that is not ready yet. It counts its own turns, not seconds, so a program that blocks
    the event loop does not make a healthy gateway look dead."""
    silent_turns, heard_s = 0, connection.heard_s
    while silent_turns < _PINGS_PER_SILENCE:
        await asyncio.sleep(silence_s / _PINGS_PER_SILENCE)
        silent_turns = silent_turns + 1 if connection.heard_s == heard_s else 0
        heard_s = connection.heard_s
        connection.call({"type": "ping"})
    raise LeaveGateway("it went silent")


async def _keep_logged_in(link: Link, connection: Connection) -> NoReturn:
    while True:
        connection.lacks_logins.clear()
        missing = [sender for sender in link.keys if sender not in connection.senders]
        for start in range(0, len(missing), _LOGINS_IN_FLIGHT):
            await _log_in(link, connection, missing[start : start + _LOGINS_IN_FLIGHT])
        link.announce()
        await connection.lacks_logins.wait()


async def _log_in(link: Link, connection: Connection, senders: list[int]) -> None:
    for refusal in await asyncio.gather(*(link.log_in(connection, sender) for sender in senders)):
        if refusal:
            raise LeaveGateway(f"login failed: {refusal}")
