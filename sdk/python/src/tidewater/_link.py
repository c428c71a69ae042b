"""What the senders of one client share: the connections that are ready, and the judgement of them."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from . import _wire as wire
from ._connection import Connection
from ._keys import SigningKey
from ._options import Options
from ._pair import Pair
from ._resting import Resting
from ._search import Search
from ._time import Backoff, Clock
from ._told import Told
from ._unanswered import Unanswered
from .errors import LoginFailed, Unreachable

# The gateway that gave an outcome shows it in its answers at once. Others may need this long.
_CATCH_UP_S = 1
# How long a copy waits for another gateway to be dialled.
_LONGEST_DETOUR_S = 2


class Link:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.has_one_address = len(set(options.gateways)) == 1
        """It may still lead to several gateways, through a load balancer or through DNS."""
        self.tls = options.tls_context()
        self.clock = Clock()
        self.told = Told()
        self.pair = Pair(options.silence_s)
        self.first: Connection | None = None
        self.second: Connection | None = None
        self.trouble = "still connecting"
        self.closed = False
        self.resting = Resting()
        self.has_traded = False
        """A message has run since the keeper last looked."""
        self.has_doubted = False
        """A gateway has let the client down since the keeper last looked, so a second is wanted."""
        self.keys: dict[int, SigningKey] = {}
        """Every connection logs these in."""
        self._numbers: set[int] = set()
        """Of every sender that has logged in."""
        self.review = asyncio.Event()
        """Makes the keeper look at the judgement again."""
        self.unanswered = Unanswered(self.pair)
        self._search = Search(len(options.gateways))
        self._changed = asyncio.Event()

    def announce(self) -> None:
        """Wakes those who wait for a connection."""
        self._changed.set()
        self._changed = asyncio.Event()

    def hear(self, source: Connection, height: int, *, is_sealed: bool = False) -> None:
        """The program is being given something of block `height`, which its later reads must reflect."""
        self.told = self.told.and_block(source, height, is_sealed)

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
        """A sender that has something to send does not wait for its turn among the others' logins."""
        backoff = Backoff()
        while (connection := self.current(sender)) is None:
            if self.closed:
                raise Unreachable("the client is closed")
            if sender is None or (connection := self.current()) is None:
                await self._changed.wait()
            elif await self.log_in(connection, sender):
                await asyncio.sleep(backoff.next_wait_s())
        return connection

    async def log_in(self, connection: Connection, sender: int) -> str | None:
        """Logs a sender in again. Returns why this gateway would not have it, if so."""
        if sender in connection.senders or (key := self.keys.get(sender)) is None:
            return None
        match reply := await connection.login(key):
            case wire.LoggedIn(sender=number) if number == sender:
                pass
            case wire.LoginFailed(reason=reason) if reason != "this public key is not registered":
                return reason
            case wire.LoggedIn() | wire.LoginFailed() if self.keys.get(sender) is key:
                # It was replaced or retired, or a restore took its number. That must not keep the others out.
                del self.keys[sender]
        if isinstance(reply, wire.LoggedIn) and reply.sender != sender and reply.sender in self._numbers:
            # On this connection, the sender that had that number would now act as this key.
            connection.close()
            return "a restore has given a key the number of another"
        return None

    def seek_other_than(self, doubted: Connection) -> Connection | None:
        self.has_doubted = True
        self.review.set()
        return next(
            (it for it in (self.first, self.second) if it and it is not doubted and not it.closed), None
        )

    def may_leave(self, ailing: Connection) -> bool:
        """Leaving puts the copies in flight in doubt, so a lone address must first lead elsewhere."""
        return not self.has_one_address or self.seek_other_than(ailing) is not None

    async def other_than(self, doubted: Connection, sender: int) -> Connection | None:
        """Another connection, if one can be had soon. The `doubted` one may be cut off from the workers."""
        with suppress(TimeoutError):
            async with asyncio.timeout(min(_LONGEST_DETOUR_S, self.options.silence_s)):
                while not self.closed:
                    if other := self.seek_other_than(doubted):
                        return None if await self.log_in(other, sender) or other.closed else other
                    if self.has_one_address:
                        break
                    await self._changed.wait()
        return None

    def could_not_read(self, connection: Connection) -> None:
        """It has called a read unavailable. It may lack only the store or its relays, so it keeps the
        client's messages. A spare that cannot read either may make way for a third gateway."""
        if self.current() not in (None, connection) and self._search.dismisses(connection):
            connection.unavailable.set()
        self.seek_other_than(connection)

    def instead_of(self, failed: Connection | None, sender: int) -> Connection | None:
        """Where else to try a read that `failed` could not serve."""
        others = (it for it in (self.first, self.second) if failed and it and it is not failed)
        return next((it for it in others if self.carries(it, sender)), None)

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
            # A gateway that greeted us before its first block could not tell the time. By a login it can.
            if not self.clock.is_set():
                await self._ask_the_time()
        self.keys[reply.sender] = key
        self._numbers.add(reply.sender)
        for connection in (self.first, self.second):
            if connection and reply.sender not in connection.senders:
                connection.lacks_logins.set()
        return reply

    async def _ask_the_time(self) -> None:
        asked, asked_s = await self.connection(), time.monotonic()
        if isinstance(pong := await asked.call({"type": "ping"}), wire.Pong):
            self.clock.observe(pong.height, pong.time_ms, time.monotonic() - asked_s)

    async def outlast_leap(self, until_s: float) -> None:
        """Waits for the first reading of the venue's clock since the local one has leapt."""
        backoff = Backoff()
        with suppress(TimeoutError, Unreachable):
            async with asyncio.timeout_at(until_s):
                await self._ask_the_time()
                while self.clock.has_leapt():
                    await asyncio.sleep(backoff.next_wait_s())
                    await self._ask_the_time()

    async def height(self) -> int:
        backoff = Backoff()
        async with self.patiently():
            while True:
                pong = await (connection := await self.connection()).call({"type": "ping"})
                if isinstance(pong, wire.Pong) and pong.height > 0:
                    self.hear(connection, pong.height, is_sealed=True)
                    return self.told.sealed
                await asyncio.sleep(backoff.next_wait_s())
