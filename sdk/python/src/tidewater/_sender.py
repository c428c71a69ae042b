"""A logged-in key pair, and how it sends messages."""

import asyncio
from collections.abc import Generator, Iterable, Mapping
from typing import Any, NamedTuple
from uuid import UUID

from ._fate import Pauses, Tracker
from ._link import Link
from ._reader import Reader
from .actions import Action, TrafficClass, traffic_class
from .errors import Failure
from .outcomes import Outcome


class Shared(NamedTuple):
    """What the senders of one client have in common."""

    windows: Mapping[TrafficClass | None, asyncio.Semaphore]
    """One for each class, so that no cancel waits for room behind orders."""
    queries: asyncio.Semaphore
    tasks: set[asyncio.Task[Any]]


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

    async def fate(self) -> Outcome | Failure:
        """As awaiting, but a `Failure` is returned rather than raised."""
        return await asyncio.shield(self._fate)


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
        return [await pending.fate() for pending in [await self.submit(action) for action in actions]]

    async def submit(self, action: Action, *, key: UUID | None = None) -> Pending:
        """Sends a message under a fresh key. It waits only for room in the window.

        Pass `key` to send again what may have been sent before, as after a crash of this program. If it
        ran then, its fate is that first outcome."""
        window = self._shared.windows[traffic_class(action)]
        await window.acquire()
        try:
            # The key is made after the wait, which would otherwise use up its lifetime.
            tracker = Tracker(self._link, self, self._pauses, action, key)
        except BaseException:
            window.release()
            raise

        fate: asyncio.Future[Outcome | Failure] = asyncio.get_running_loop().create_future()

        def report(result: Outcome | Failure) -> None:
            window.release()
            fate.set_result(result)

        tracker.when_settled(report, self._shared.tasks)
        return Pending(tracker.key, fate)
