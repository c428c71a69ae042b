"""A logged-in key pair, and how it sends messages."""

import asyncio
from collections import deque
from collections.abc import Generator, Iterable
from typing import Any
from uuid import UUID

from ._fate import Pauses, Shared, Tracker
from ._link import Link
from ._reader import Reader
from .actions import Action, traffic_class
from .errors import Failure
from .outcomes import Outcome


class Pending:
    """A message on its way. Await it for its outcome. Dropping it, or cancelling the wait, stops nothing."""

    def __init__(self, key: UUID, fate: asyncio.Future[Outcome | Failure]) -> None:
        self.key = key
        """The message's key, which names the order if it is one."""
        self._fate = fate

    def __await__(self) -> Generator[Any, None, Outcome]:
        fate = yield from self.fate().__await__()
        if isinstance(fate, Failure):
            raise fate
        return fate

    def done(self) -> bool:
        """Whether it has its fate, so that awaiting it will not wait."""
        return self._fate.done()

    async def fate(self) -> Outcome | Failure:
        """As awaiting, but a `Failure` is returned rather than raised."""
        return self._fate.result() if self._fate.done() else await asyncio.shield(self._fate)


class Sender(Reader):
    """Made by `Client.login`. `id` is its sender number, and `holder` is whose share it draws on."""

    def __init__(self, link: Link, shared: Shared, sender: int, holder: int) -> None:
        super().__init__(link, shared.queries, sender)
        self.holder = holder
        self._shared = shared
        self._pauses: Pauses = {}

    async def execute(self, action: Action) -> Outcome:
        """Sends a message and waits for its outcome, or raises its `Failure`."""
        return await (await self.submit(action))

    async def execute_all(self, actions: Iterable[Action]) -> list[Outcome | Failure]:
        """Sends many messages without waiting for one another, and returns their fates in the same order.

        Retries can make them run in another order."""
        in_flight: deque[Pending] = deque()
        fates = []
        for action in actions:
            in_flight.append(await self.submit(action))
            while in_flight and in_flight[0].done():
                fates.append(await in_flight.popleft().fate())
        return fates + [await pending.fate() for pending in in_flight]

    async def submit(self, action: Action, *, key: UUID | None = None) -> Pending:
        """Sends a message under a fresh key. It waits only for room in the window.

        Pass `key` to send again what may have been sent before, as after a crash of this program. If it
        ran then, its fate is that first outcome."""
        if not isinstance(key, UUID | None):
            raise TypeError(f"a key is a UUID, not a {type(key).__name__}")
        window = self._shared.windows[traffic_class(action)]
        await window.acquire()
        try:
            # The key is made after the wait, which would otherwise use up its lifetime.
            tracker = Tracker(self._link, self, self._shared, self._pauses, action, key, window)
        except BaseException:
            window.release()
            raise
        return Pending(tracker.key, tracker.with_earlier_orders())
