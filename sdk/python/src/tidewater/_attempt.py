"""Sends a late message to the second gateway too, once the client's `Pair` advises it."""

import asyncio
from collections.abc import Callable

from . import _wire as wire
from ._connection import Connection, Request
from ._link import Link
from ._time import Backoff


class SecondCopy:
    """Watches one copy, and gives its `reply` the other copy's outcome if that comes first."""

    def __init__(
        self,
        link: Link,
        connection: Connection,
        request: Request,
        reply: asyncio.Future[wire.Reply | None],
        is_cancel: bool,
        until_s: float,
        on_sent: Callable[[], None],
    ) -> None:
        self._link, self._connection, self._request, self._reply = link, connection, request, reply
        self._is_cancel, self._until_s, self._on_sent = is_cancel, until_s, on_sent
        self._loop = reply.get_loop()
        self._sent_s = self._loop.time()
        self._backoff: Backoff | None = None
        self._timer = self._loop.call_at(link.pair.review_at_s(self._sent_s), self._review)
        link.on_diversion[self._review] = None
        reply.add_done_callback(self._stop)

    def _stop(self, _reply: object = None) -> None:
        self._timer.cancel()
        self._link.on_diversion.pop(self._review, None)

    def _review(self) -> None:
        link, now_s = self._link, self._loop.time()
        if self._reply.done() or now_s >= self._until_s or self._connection is not link.first:
            self._stop()
            return
        link.pair.heard(self._connection.heard_s)
        again_s = link.pair.review(now_s, self._sent_s, self._is_cancel)
        link.review.set()
        if again_s is not None:
            self._timer = self._loop.call_at(again_s, self._review)
            link.on_diversion[self._review] = None
            return
        self._stop()
        if link.second and link.carries(link.second, self._request["sender"]):
            self._on_sent()
            link.second.call(self._request, self._until_s).add_done_callback(self._answered)

    def _answered(self, second: asyncio.Future[wire.Reply | None]) -> None:
        copy = second.result()
        if self._reply.done():
            return
        if isinstance(copy, wire.Copy) and copy.verdict.outcome:
            self._reply.set_result(copy)
            return
        self._backoff = self._backoff or Backoff()
        problem = copy.verdict.error if isinstance(copy, wire.Copy) else None
        asked_s = problem.throttle.retry_after_ms / 1000 if problem and problem.throttle else 0
        self._timer = self._loop.call_later(asked_s + self._backoff.next_wait_s(), self._review)
