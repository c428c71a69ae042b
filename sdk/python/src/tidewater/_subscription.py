"""Streams that carry on from their cursor, at any gateway, with no gap or repeat."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any, Generic, Self, TypeAlias, TypeVar, cast

from . import _wire as wire
from ._asking import Setback, Unavailable, catch_up
from ._connection import Connection, Feed
from ._link import Link
from ._time import Backoff
from ._told import Told
from .errors import QueryFailed
from .streams import Margin, Tickers
from .views import Header

U = TypeVar("U")
_ReadHeader: TypeAlias = Callable[[int | None], Awaitable[Header]]


async def _present(link: Link, read_header: _ReadHeader) -> int:
    """A block that was sealed after this call began. A gateway that is cut off, or catching up, shows an old
    block as its newest, but its clock runs on.

    Those after it must not be passed over by their times: a block that an outage holds up keeps its time."""
    backoff, asked_ms = Backoff(), 1 << 64
    async with link.patiently():
        while True:
            pong = await (await link.connection()).call({"type": "ping"})
            if isinstance(pong, wire.Pong) and pong.height > 0:
                # A restore may set the clock back meanwhile.
                asked_ms = min(asked_ms, pong.time_ms)
                if (header := await read_header(None)).time_ms >= asked_ms:
                    return header.height
            await asyncio.sleep(backoff.next_wait_s())


class Subscription(Generic[U]):
    """Iterate over it with `async for height, update in subscription`, and close it when done.

    It waits through any outage, and a wait is safe to cancel. A book that has fallen behind the kept
    history starts again with a snapshot; any other topic then raises `QueryFailed`."""

    def __init__(self, link: Link, sender: int, topic: dict[str, Any], cursor: int | None) -> None:
        self.cursor = cursor
        """The first block not delivered yet. `None` while a book waits for its snapshot."""
        self._link, self._sender = link, sender
        self._request = {"type": "subscribe", "sender": sender, "topic": topic}
        self._is_book = topic["type"] in ("book", "depth")
        self._stream: tuple[Connection, int, Feed] | None = None
        self._opening: asyncio.Task[None] | None = None
        """It may take a round trip, which is longer than some callers wait at a time."""
        self._closed = False
        self._failed: Connection | None = None
        """The connection that has just called it unavailable."""
        self._has_moved = False
        """It has had no update since it left a connection, which may hold its place for a few seconds yet."""
        self._at_limit_since_s: float | None = None
        # Kept here, or a caller that keeps cancelling its wait would keep restarting the back-off.
        self._backoff, self._resume_at_s = Backoff(), 0.0

    @classmethod
    async def open(
        cls, link: Link, sender: int, read_header: _ReadHeader, topic: dict[str, Any], start: int | None
    ) -> Self:
        self = cls(link, sender, topic, start)
        if start is None and not self._is_book:
            # "Now" is pinned here: a connection may end before the first update tells us where we are.
            self.cursor = await _present(link, read_header) + 1
        async with link.patiently():
            await self._subscribe()
        return self

    def close(self) -> None:
        self._closed = True
        if self._opening:
            self._opening.cancel()
        self._unsubscribe()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> tuple[int, U]:
        while not self._closed:
            if self._stream is None or self._opening:
                if (wait_s := self._resume_at_s - time.monotonic()) > 0:
                    await asyncio.sleep(wait_s)
                await self._resume()
                continue
            connection, _, feed = self._stream
            reply = await feed.get()
            failed, self._failed = self._failed, None
            self._has_moved |= reply is None or failed not in (None, connection)
            at_limit_since_s, self._at_limit_since_s = self._at_limit_since_s or time.monotonic(), None
            if isinstance(reply, wire.Feed):
                # Feeds do not stay on a spare, so one that serves what the first cannot takes its place.
                if failed and failed is self._link.current() and failed is not connection:
                    failed.unavailable.set()
                # A margin is read after the block that called for it.
                shown = max(
                    reply.height, reply.update.margin.height if isinstance(reply.update, Margin) else 0
                )
                self._link.hear(connection, shown, is_sealed=True)
                if isinstance(reply.update, Tickers | Margin):
                    self._link.hear(connection, shown + 1, is_sealed=False)
                self.cursor, self._backoff, self._has_moved = shown + 1, Backoff(), False
                return reply.height, cast(U, reply.update)
            self._unsubscribe()
            self._resume_at_s = time.monotonic() + self._backoff.next_wait_s()
            if reply is not None:
                self._heed(reply, connection, at_limit_since_s)
        raise StopAsyncIteration

    def _heed(self, ended: wire.FeedEnded, connection: Connection, at_limit_since_s: float) -> None:
        may_wait = self._has_moved and time.monotonic() < at_limit_since_s + self._link.options.patience_s
        if ended.error.code == "too_old" and self._is_book:
            self.cursor = None
        elif ended.error.code == "too_many_subscriptions" and may_wait:
            self._at_limit_since_s = at_limit_since_s
        elif ended.error.code not in ("busy", "unavailable"):
            raise QueryFailed(ended.error)
        elif self.cursor is not None and ended.next is not None:
            self.cursor = max(self.cursor, ended.next)
        if ended.error.code == "unavailable":
            self._could_not_read(connection)

    def _could_not_read(self, connection: Connection) -> None:
        self._failed = connection
        self._link.could_not_read(connection)

    async def _resume(self) -> None:
        """Safe to cancel: the next call waits for the same attempt."""
        if self._opening is None:
            self._opening = asyncio.create_task(self._subscribe())
            # Its caller may never come back for an error.
            self._opening.add_done_callback(lambda it: it.cancelled() or it.exception())
        await asyncio.wait([opening := self._opening])
        self._opening = None
        if not self._closed:
            opening.result()

    async def _subscribe(self) -> None:
        # A snapshot is of the gateway's present, which must not be this client's past.
        told, backoff = self._link.told if self.cursor is None else Told(), Backoff()
        while True:
            other = self._link.instead_of(self._failed, self._sender)
            connection = other or await self._link.connection(self._sender)
            try:
                await catch_up(connection, self._sender, told)
                break
            except Unavailable:
                self._could_not_read(connection)
            except Setback:
                pass
            await asyncio.sleep(backoff.next_wait_s())
        if not self._closed:
            self._stream = (connection, *connection.subscribe({**self._request, "from": self.cursor}))

    def _unsubscribe(self) -> None:
        if self._stream is not None:
            connection, feed_id, _ = self._stream
            connection.unsubscribe(feed_id)
            self._stream = None
