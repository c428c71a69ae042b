"""One WebSocket to one gateway: it matches replies to requests, and retries nothing. When it ends,
everyone who waits on it is given `None`."""

import asyncio
import math
from collections import deque
from typing import Any, NoReturn, Protocol, TypeAlias

from websockets.asyncio.client import ClientConnection

from . import _wire as wire
from ._keys import SigningKey

# Updates held for a subscriber that is not reading. Past that, it resumes from its cursor.
_FEED_DEPTH = 1024
_BATCH = 256
_SWEEP_EVERY_S = 0.5

Request: TypeAlias = dict[str, Any]
Feed: TypeAlias = asyncio.Queue[wire.Feed | wire.FeedEnded | None]


class Caller(Protocol):
    """A future, or something cheaper that waits for one reply."""

    def done(self) -> bool: ...

    def set_result(self, reply: wire.Reply | None, /) -> None: ...


class LeaveGateway(Exception):
    """This gateway is of no use now."""


class Socket(ClientConnection):
    received_s = 0.0
    """When bytes last came, whether or not they completed a message."""

    def data_received(self, data: bytes) -> None:
        self.received_s = self.loop.time()
        super().data_received(data)


class Connection:
    def __init__(self, socket: Socket, hello: wire.Hello) -> None:
        self.closed = False
        self.gateway = hello.gateway
        self.heard_s = self._read_s = asyncio.get_running_loop().time()
        """When a request was last answered. A feed does not show that the gateway reads."""
        self.newest_outcome = (0, 0.0)
        """The block of the newest outcome that came this way, and when it came."""
        self.sealed = 0
        """The newest block that the node which answers its queries has shown."""
        self.senders: set[int] = set()
        self.lacks_logins = asyncio.Event()
        self.unavailable = asyncio.Event()
        """Set when the gateway says that it cannot serve."""
        self._socket = socket
        self._challenge = hello.challenge
        self._certificate = socket.transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        self._last_id = 0
        # Bounded by the client's windows, since each message has a caller that waits for its reply.
        self._unsent: deque[bytes] = deque()
        self._has_unsent = asyncio.Event()
        self._calls: dict[int | str, tuple[Caller, float]] = {}
        self._feeds: dict[int, Feed] = {}
        self._send({"type": "extend"})

    def call(self, request: Request, until_s: float = math.inf) -> asyncio.Future[wire.Reply | None]:
        """Sends a request that has one final reply, and gives up soon after the loop time `until_s`."""
        reply = asyncio.get_running_loop().create_future()
        self.call_for(reply, request, until_s)
        return reply

    def call_for(self, caller: Caller, request: Request, until_s: float) -> None:
        call_id = self._next_id()
        self._call(call_id, caller, {**request, "id": call_id}, until_s)

    async def login(self, key: SigningKey) -> wire.Reply | None:
        reply: asyncio.Future[wire.Reply | None]
        if (call := self._calls.get(key.public_key)) and isinstance(call[0], asyncio.Future):
            reply = call[0]
            return await asyncio.shield(reply)
        request = {
            "type": "login",
            "public_key": key.public_key,
            "signature": key.sign_login(self._challenge, self._certificate),
        }
        reply = asyncio.get_running_loop().create_future()
        self._call(key.public_key, reply, request, math.inf)
        return await asyncio.shield(reply)

    def subscribe(self, request: Request) -> tuple[int, Feed]:
        feed_id = self._next_id()
        self._send({**request, "id": feed_id})
        self._feeds[feed_id] = feed = Feed()
        return feed_id, feed

    def unsubscribe(self, feed_id: int) -> None:
        if (feed := self._feeds.pop(feed_id, None)) is not None:
            feed.put_nowait(None)
            self._send({"type": "unsubscribe", "id": feed_id})

    def end_feeds(self) -> None:
        """Makes every subscriber resume from its cursor, at the gateway that is then in use."""
        for feed_id in list(self._feeds):
            self.unsubscribe(feed_id)

    def arriving_s(self) -> float:
        """When bytes last came, if they left a reply incomplete."""
        return self._socket.received_s if self._socket.received_s > self._read_s else -math.inf

    def close(self) -> None:
        self.closed = True
        self._has_unsent.set()
        for name in list(self._calls):
            self._finish(name, None)
        self.end_feeds()

    async def read(self) -> NoReturn:
        while True:
            replies = wire.decode(await self._socket.recv(decode=False))
            self._read_s = asyncio.get_running_loop().time()
            for reply in replies:
                self._deliver(reply)

    async def write(self) -> NoReturn:
        while True:
            await self._has_unsent.wait()
            if self.closed:
                raise LeaveGateway("the client closed the connection")
            while self._unsent:
                await self._socket.send(self._next_batch(), text=True)
            self._has_unsent.clear()

    async def give_up_on_overdue_calls(self) -> NoReturn:
        """One sweep for all calls costs far less than a timer for each."""
        while True:
            await asyncio.sleep(_SWEEP_EVERY_S)
            now_s = asyncio.get_running_loop().time()
            for name in [name for name, (_, until_s) in self._calls.items() if until_s < now_s]:
                self._finish(name, None)

    def _next_batch(self) -> bytes:
        batch: list[bytes] = []
        room = wire.MAX_MESSAGE_BYTES - len(b"[")
        while self._unsent and len(self._unsent[0]) < room and len(batch) < _BATCH:
            room -= len(self._unsent[0]) + len(b",")
            batch.append(self._unsent.popleft())
        return b"[" + b",".join(batch) + b"]"

    def _next_id(self) -> int:
        while True:
            self._last_id = (self._last_id + 1) % 2**32
            if self._last_id not in self._calls and self._last_id not in self._feeds:
                return self._last_id

    def _call(self, name: int | str, caller: Caller, request: Request, until_s: float) -> None:
        self._send(request)
        self._calls[name] = (caller, until_s)
        if self.closed:
            self._finish(name, None)

    def _send(self, request: Request) -> None:
        message = wire.encode(request)
        if len(message) + len(b"[]") > wire.MAX_MESSAGE_BYTES:
            # The gateway would close the connection, on every other message too.
            raise ValueError(f"the message is over {wire.MAX_MESSAGE_BYTES} bytes")
        self._unsent.append(message)
        self._has_unsent.set()

    def _finish(self, name: int | str, reply: wire.Reply | None) -> None:
        self.heard_s = self._read_s if reply else self.heard_s
        call = self._calls.pop(name, None)
        if call and not call[0].done():
            call[0].set_result(reply)

    def _deliver(self, reply: wire.Reply) -> None:
        match reply:
            case wire.Copy():
                if reply.verdict.type in wire.FINAL_VERDICTS:
                    if outcome := reply.verdict.outcome:
                        self.newest_outcome = max(self.newest_outcome, (outcome.height, self._read_s))
                    self._finish(reply.id, reply)
                elif reply.verdict.type != "ack":
                    # A verdict of a later release leaves its copy in doubt.
                    self._finish(reply.id, None)
            case wire.Feed() | wire.FeedEnded():
                feed = self._feeds.get(reply.id)
                if feed is not None and feed.qsize() < _FEED_DEPTH:
                    feed.put_nowait(reply)
                else:
                    self.unsubscribe(reply.id)
            case wire.Answer() | wire.Pong():
                self._finish(reply.id, reply)
            case wire.LoggedIn():
                self.senders.add(reply.sender)
                self._finish(reply.public_key, reply)
            case wire.LoginFailed():
                self._finish(reply.public_key, reply)
            case _:
                raise LeaveGateway(f"it said {reply}")
