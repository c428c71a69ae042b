"""The life of one connection: the greeting, every sender's login, and the reading and writing."""

import asyncio
import time
from collections.abc import Callable
from typing import NoReturn

from websockets.asyncio.client import connect

from . import _wire as wire
from ._connection import Connection, LeaveGateway
from ._link import Link

_MAX_REPLY_BYTES = 256 << 20
_PINGS_PER_SILENCE = 4


async def run(link: Link, gateway: str, ready: Callable[[Connection], None]) -> None:
    """Calls `ready` once every sender is logged in. The exception says why the connection ended."""
    began_s = time.monotonic()
    socket = await connect(
        f"wss://{gateway}/v1/ws?batch=true",
        ssl=link.tls,
        proxy=None,
        compression=None,
        ping_interval=None,
        open_timeout=link.options.silence_s,
        max_size=_MAX_REPLY_BYTES,
    )
    try:
        async with asyncio.timeout(link.options.silence_s):
            hello = wire.decoder.decode(await socket.recv())[0]
        if not isinstance(hello, wire.Hello) or hello.version != wire.PROTOCOL_VERSION:
            raise LeaveGateway(f"it began with {hello}")
        link.clock.observe(hello.height, hello.time_ms, time.monotonic() - began_s)
        await _serve(link, Connection(socket, hello.challenge), ready)
    finally:
        # A closing handshake would wait for a gateway that may be frozen.
        socket.transport.abort()


async def _serve(link: Link, connection: Connection, ready: Callable[[Connection], None]) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(connection.read())
            tasks.create_task(connection.write())
            tasks.create_task(connection.give_up_on_overdue_calls())
            watch = tasks.create_task(_watch(connection, link.options.silence_s))
            await _log_in(link, connection)
            watch.cancel()
            ready(connection)
            tasks.create_task(_keep_logged_in(link, connection))
            # Leaving the only gateway would gain nothing, and put every copy in flight in doubt.
            if len(link.options.gateways) > 1:
                await connection.unavailable.wait()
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
        await connection.lacks_logins.wait()
        connection.lacks_logins.clear()
        await _log_in(link, connection)
        link.announce()


async def _log_in(link: Link, connection: Connection) -> None:
    while missing := {sender: key for sender, key in link.keys.items() if sender not in connection.senders}:
        replies = await asyncio.gather(*map(connection.login, missing.values()))
        for (sender, key), reply in zip(missing.items(), replies, strict=True):
            if isinstance(reply, wire.LoginFailed) and reply.reason == "this public key is not registered":
                # It was replaced or retired, which must not keep this client's other senders out.
                if link.keys.get(sender) is key:
                    del link.keys[sender]
            elif not isinstance(reply, wire.LoggedIn) or reply.sender != sender:
                raise LeaveGateway(f"a login got {reply}")
