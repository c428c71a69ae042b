"""Keeps a connection up, with every sender logged in on it, across the failures of gateways."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NoReturn

from websockets.asyncio.client import connect

from . import _wire as wire
from ._connection import Connection, LeaveGateway
from ._keys import SigningKey
from ._options import Options
from ._time import Backoff, Clock
from .errors import LoginFailed, Unreachable

_log = logging.getLogger("tidewater")
_MAX_REPLY_BYTES = 256 << 20
_PINGS_PER_SILENCE = 4


class Link:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.clock = Clock()
        self.current: Connection | None = None
        self._changed = asyncio.Event()
        self._trouble = "still connecting"
        self.closed = False
        self._tls = options.tls_context()
        self._keys: dict[str, SigningKey] = {}

    async def connection(self) -> Connection:
        """Waits for an open connection."""
        while self.current is None:
            if self.closed:
                raise Unreachable("the client is closed")
            await self._changed.wait()
        return self.current

    @asynccontextmanager
    async def patiently(self) -> AsyncIterator[None]:
        """Gives its block the client's patience, and then says what was wrong."""
        try:
            async with asyncio.timeout(self.options.patience_s):
                yield
        except TimeoutError:
            trouble = "connected, but not answered in time" if self.current else self._trouble
            raise Unreachable(f"no gateway is serving: {trouble}") from None

    async def login(self, key: SigningKey) -> wire.LoggedIn:
        async with self.patiently():
            while True:
                connection = await self.connection()
                reply = await connection.login(key)
                if isinstance(reply, wire.LoginFailed):
                    raise LoginFailed(reply.reason)
                # The next connection may already have read `_keys`, once this one has closed.
                if isinstance(reply, wire.LoggedIn) and not connection.closed:
                    self._keys[key.public_key] = key
                    return reply

    async def height(self) -> int:
        async with self.patiently():
            while True:
                pong = await (await self.connection()).call({"type": "ping"})
                if isinstance(pong, wire.Pong):
                    return pong.height

    async def keep_connected(self) -> NoReturn:
        backoff = Backoff()
        first = self.options.gateways[: self.options.preferred]
        others = self.options.gateways[self.options.preferred :]
        # Not the shared generator, which programs seed, and which forked processes may have in common.
        gateways = [*first, *random.SystemRandom().sample(others, len(others))]
        try:
            while True:
                for gateway in gateways:
                    began = time.monotonic()
                    try:
                        await self._use(gateway)
                    except* Exception as errors:
                        cause = errors.exceptions[0]
                        self._trouble = f"{gateway}: {str(cause) or type(cause).__name__}"
                    _log.info("left the gateway at %s", self._trouble)
                    if time.monotonic() - began > 2 * self.options.silence_s:
                        backoff = Backoff()
                await asyncio.sleep(backoff.next_wait_s())
        finally:
            self._offer(None)

    def _offer(self, connection: Connection | None) -> None:
        self.current = connection
        self._changed.set()
        self._changed = asyncio.Event()

    async def _use(self, gateway: str) -> None:
        socket = await connect(
            f"wss://{gateway}/v1/ws?batch=true",
            ssl=self._tls,
            proxy=None,
            compression=None,
            ping_interval=None,
            open_timeout=self.options.silence_s,
            max_size=_MAX_REPLY_BYTES,
        )
        try:
            async with asyncio.timeout(self.options.silence_s):
                hello = wire.decoder.decode(await socket.recv())[0]
            if not isinstance(hello, wire.Hello) or hello.version != wire.PROTOCOL_VERSION:
                raise LeaveGateway(f"it began with {hello}")
            self.clock.observe(hello.height, hello.time_ms)
            await self._run(Connection(socket, hello.challenge))
        finally:
            # A closing handshake would wait for a gateway that may be frozen.
            socket.transport.abort()

    async def _run(self, connection: Connection) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(connection.read())
                tasks.create_task(connection.write())
                tasks.create_task(connection.give_up_on_overdue_calls())
                tasks.create_task(self._watch(connection))
                tasks.create_task(self._serve(connection))
        finally:
            self._offer(None)
            connection.close()

    async def _serve(self, connection: Connection) -> NoReturn:
        """Logs every sender in again, and then offers the connection until its gateway is unavailable."""
        keys = list(self._keys.values())
        for key, reply in zip(keys, await asyncio.gather(*map(connection.login, keys)), strict=True):
            if isinstance(reply, wire.LoginFailed) and reply.reason == "this public key is not registered":
                # It was replaced or retired, which must not keep this client's other senders out.
                del self._keys[key.public_key]
            elif not isinstance(reply, wire.LoggedIn):
                raise LeaveGateway(f"a login got {reply}")
        self._offer(connection)
        while True:
            await connection.unavailable.wait()
            connection.unavailable.clear()
            self._leave_if_possible("it cannot reach a quorum")

    async def _watch(self, connection: Connection) -> NoReturn:
        """Pings, which keeps the clock right and shows a gateway that is silent or cut off.

        It counts its own turns, not seconds, so a program that blocks the event loop does not make a
        healthy gateway look dead."""
        newest = silent_turns = stuck_turns = 0

        def observe(ping: asyncio.Future[wire.Reply | None]) -> None:
            nonlocal newest, stuck_turns
            if isinstance(pong := ping.result(), wire.Pong):
                self.clock.observe(pong.height, pong.time_ms)
                stuck_turns = 0 if pong.height > newest else stuck_turns + 1
                newest = max(newest, pong.height)

        while True:
            await asyncio.sleep(self.options.silence_s / _PINGS_PER_SILENCE)
            silent_turns = 0 if connection.heard else silent_turns + 1
            if silent_turns >= _PINGS_PER_SILENCE:
                raise LeaveGateway("it went silent")
            if stuck_turns >= _PINGS_PER_SILENCE:
                self._leave_if_possible("it shows no new blocks")
            connection.heard = False
            connection.call({"type": "ping"}).add_done_callback(observe)

    def _leave_if_possible(self, why: str) -> None:
        """Leaving the only gateway would gain nothing, and put every copy in flight in doubt."""
        if len(self.options.gateways) > 1:
            raise LeaveGateway(why)
