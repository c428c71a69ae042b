"""One copy of a message. A late one goes to the other gateway too, once the client's `Pair` advises it."""

import asyncio
from collections.abc import Callable
from functools import partial

from . import _wire as wire
from ._connection import Connection, Request
from ._link import Link
from ._time import Backoff


class Attempt:
    """Gives `on_reply` the copy's final reply, or the other gateway's outcome if that comes first."""

    __slots__ = (
        "_backoff",
        "_connection",
        "_is_cancel",
        "_link",
        "_on_reply",
        "_on_second",
        "_request",
        "_sent_s",
        "_until_s",
    )

    def __init__(
        self,
        link: Link,
        connection: Connection,
        request: Request,
        is_cancel: bool,
        sent_s: float,
        until_s: float,
        on_second: Callable[[], None],
        on_reply: Callable[[Connection, wire.Reply | None], None],
    ) -> None:
        self._link, self._connection, self._request = link, connection, request
        self._is_cancel, self._sent_s, self._until_s = is_cancel, sent_s, until_s
        self._on_second = on_second
        self._on_reply: Callable[[Connection, wire.Reply | None], None] | None = on_reply
        self._backoff: Backoff | None = None
        link.unanswered.add(self, sent_s)

    def done(self) -> bool:
        return self._on_reply is None

    def set_result(self, reply: wire.Reply | None) -> None:
        if on_reply := self._on_reply:
            self._on_reply = None
            self._link.unanswered.remove(self)
            on_reply(self._connection, reply)

    def review(self) -> None:
        link, now_s = self._link, asyncio.get_running_loop().time()
        at_second = self._connection is link.second
        if self.done() or now_s >= self._until_s or not (at_second or self._connection is link.first):
            link.unanswered.remove(self)
            return
        if not at_second:
            link.pair.heard(self._connection.heard_s)
        again_s = link.pair.review(now_s, self._sent_s, self._is_cancel, at_second)
        link.review.set()
        if again_s is not None:
            link.unanswered.review_again(self, again_s)
            return
        link.unanswered.remove(self)
        other = link.first if at_second else link.second
        if other and link.carries(other, self._request["sender"]):
            self._on_second()
            reply = other.call(self._request, self._until_s)
            reply.add_done_callback(partial(self._answered, other))

    def _answered(self, connection: Connection, second: asyncio.Future[wire.Reply | None]) -> None:
        copy = second.result()
        if self.done():
            return
        if isinstance(copy, wire.Copy) and copy.verdict.outcome:
            self._connection = connection
            self.set_result(copy)
            return
        self._backoff = self._backoff or Backoff()
        problem = copy.verdict.error if isinstance(copy, wire.Copy) else None
        asked_s = problem.throttle.retry_after_ms / 1000 if problem and problem.throttle else 0
        second.get_loop().call_later(asked_s + self._backoff.next_wait_s(), self.review)
