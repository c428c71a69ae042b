import asyncio
from collections import defaultdict
from typing import Self
from uuid import UUID

from ._chains import Chains
from ._fate import Shared
from ._keeper import Keeper
from ._keys import SigningKey
from ._link import Link
from ._options import Options
from ._reader import QueryRoom, Reader
from ._sender import Sender
from ._wire import PUBLIC
from .errors import Unreachable


class Client:
    """A connection to a venue. Use it with `async with`, or call `connect` and `close`."""

    def __init__(self, options: Options) -> None:
        self._link = Link(options)
        self._shared = Shared(
            windows=defaultdict(lambda: asyncio.Semaphore(options.window)),
            queries=QueryRoom(),
            tasks=set(),
            chains=Chains(),
        )
        self._senders: dict[tuple[int, int], Sender] = {}
        """A client has one switch for each sender, however often that logs in."""

    async def connect(self) -> Self:
        """Connects to the first gateway that answers. After a failure, it may be called again."""
        if self._link.closed:
            raise Unreachable("the client is closed")
        if is_first := not self._shared.tasks:
            self._shared.tasks.add(asyncio.create_task(Keeper(self._link).run()))
        try:
            async with self._link.patiently():
                await self._link.connection()
        except BaseException:
            if is_first:
                await self._stop()
            raise
        return self

    async def close(self) -> None:
        """Disconnects for good. A message that has no fate yet gets `FateUnknown`."""
        self._link.closed = True
        await self._stop()

    async def _stop(self) -> None:
        for task in self._shared.tasks:
            task.cancel()
        await asyncio.gather(*self._shared.tasks, return_exceptions=True)
        self._shared.tasks.clear()
        self._link.announce()

    async def __aenter__(self) -> Self:
        return await self.connect()

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def login(self, key: SigningKey) -> Sender:
        """Logs a sender in, now and on every later connection."""
        reply = await self._link.login(key)
        sender = Sender(self._link, self._shared, reply.sender, reply.holder)
        return self._senders.setdefault((reply.sender, reply.holder), sender)

    def public(self) -> Reader:
        """Asks for market data, and follows it, with no login."""
        return Reader(self._link, self._shared.queries, PUBLIC)

    async def height(self) -> int:
        """The newest block that the gateway has published. It waits for a gateway that knows of one."""
        return await self._link.height()

    def now_ms(self) -> int:
        """The venue's time, whatever the local clock says."""
        return self._link.clock.now_ms()

    def fresh_key(self) -> UUID:
        """A key that is above all earlier ones from this client."""
        return self._link.clock.fresh_key()
