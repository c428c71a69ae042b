"""What the senders of one client share: the connections that are ready, and the judgement of them."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from . import _wire as wire
from ._connection import Connection
from ._keys import SigningKey
from ._options import Options
from ._pair import Pair
from ._time import Clock
from .errors import LoginFailed, Unreachable
from .outcomes import Cancelled, Effect, Placed, Quoted, Swept

# The gateway that gave an outcome shows it in its answers at once. Others may need this long.
_CATCH_UP_S = 1


class Link:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.tls = options.tls_context()
        self.clock = Clock()
        self.pair = Pair(options.silence_s)
        self.first: Connection | None = None
        self.second: Connection | None = None
        self.trouble = "still connecting"
        self.closed = False
        self.resting = 0
        """Orders that may be resting. Fills go unseen here, so it errs on the high side."""
        self.keys: dict[int, SigningKey] = {}
        """Every connection logs these in."""
        self.review = asyncio.Event()
        """Makes the keeper look at the judgement again."""
        self.on_diversion: set[Callable[[], None]] = set()
        """Called once traffic is diverted, for the cancels that are late."""
        self._changed = asyncio.Event()

    def announce(self) -> None:
        """Wakes those who wait for a connection."""
        self._changed.set()
        self._changed = asyncio.Event()

    def carries(self, connection: Connection, sender: int | None) -> bool:
        """A sender whose key has been retired is left for the gateway to refuse."""
        return not connection.closed and (sender in connection.senders or sender not in self.keys)

    def current(self, sender: int | None = None) -> Connection | None:
        """The connection for new messages, with `sender` logged in."""
        for connection in (self.second, self.first) if self.pair.diverted else (self.first, self.second):
            if connection and self.carries(connection, sender):
                return connection
        return None

    async def connection(self, sender: int | None = None) -> Connection:
        while (connection := self.current(sender)) is None:
            if self.closed:
                raise Unreachable("the client is closed")
            await self._changed.wait()
        return connection

    async def reader(self, sender: int) -> Connection:
        """The connection for a query: the second, if that has just given this client's newest outcome."""
        current, second = await self.connection(sender), self.second
        if second and self.carries(second, sender) and second.newest_outcome > current.newest_outcome:
            is_fresh = asyncio.get_running_loop().time() < second.newest_outcome[1] + _CATCH_UP_S
            return second if is_fresh else current
        return current

    @asynccontextmanager
    async def patiently(self) -> AsyncIterator[None]:
        """Gives its block the client's patience, and then says what was wrong."""
        try:
            async with asyncio.timeout(self.options.patience_s):
                yield
        except TimeoutError:
            trouble = "connected, but not answered in time" if self.first else self.trouble
            raise Unreachable(f"no gateway is serving: {trouble}") from None

    async def login(self, key: SigningKey) -> wire.LoggedIn:
        async with self.patiently():
            while not isinstance(reply := await (await self.connection()).login(key), wire.LoggedIn):
                if isinstance(reply, wire.LoginFailed):
                    raise LoginFailed(reply.reason)
        self.keys[reply.sender] = key
        for connection in (self.first, self.second):
            if connection and reply.sender not in connection.senders:
                connection.lacks_logins.set()
        return reply

    async def height(self) -> int:
        async with self.patiently():
            while True:
                pong = await (await self.connection()).call({"type": "ping"})
                if isinstance(pong, wire.Pong):
                    return pong.height

    def count_resting(self, effect: Effect, replaces: bool) -> None:
        before = self.resting
        if isinstance(effect, Quoted) or (isinstance(effect, Placed) and effect.resting):
            self.resting = max(before, 1) if replaces else before + 1
        elif isinstance(effect, Cancelled) and effect.size:
            self.resting = max(before - 1, 0)
        elif isinstance(effect, Swept):
            self.resting = max(before - effect.orders, 0)
        if self.resting and not before:
            self.review.set()
