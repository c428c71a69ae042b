"""TCP relays between nodes, which cut links. They run in a process of their own."""

import contextlib
import multiprocessing
import select
import socket
from dataclasses import dataclass
from multiprocessing.connection import Connection

Link = tuple[str, str]
"""From one process to another."""


@dataclass
class _Route:
    listener: socket.socket
    link: Link
    port: int


@dataclass
class _Half:
    """One direction of a connection. It holds at most one read."""

    source: socket.socket
    sink: socket.socket
    link: Link
    unsent: bytes = b""


class Relay:
    def __init__(self) -> None:
        self._routes: dict[int, _Route] = {}

    def route(self, link: Link, port: int) -> int:
        """The port that the link's first process must dial to reach `port`."""
        listener = socket.create_server(("127.0.0.1", 0))
        self._routes[listener.fileno()] = _Route(listener, link, port)
        return int(listener.getsockname()[1])

    def start(self) -> None:
        self._orders, theirs = multiprocessing.Pipe()

        def serve() -> None:
            # With this end closed, the relay sees the audit die, and follows it.
            self._orders.close()
            with contextlib.suppress(EOFError):
                _Loop(self._routes).run(theirs)

        multiprocessing.get_context("fork").Process(target=serve, daemon=True).start()

    def cut(self, links: set[Link], *, reset: bool = False) -> None:
        """Replaces the cut. Bytes wait, as in a network that drops packets, unless `reset`."""
        self._orders.send((links, reset))


class _Loop:
    def __init__(self, routes: dict[int, _Route]) -> None:
        self._routes = routes
        self._halves: dict[int, _Half] = {}
        self._cut: set[Link] = set()
        self._reset = False
        self._poll = select.epoll()

    def run(self, orders: Connection) -> None:
        for descriptor in (orders.fileno(), *self._routes):
            self._poll.register(descriptor, select.EPOLLIN)
        while True:
            for descriptor, flags in self._poll.poll():
                if half := self._halves.get(descriptor):
                    self._move(half, flags)
                elif route := self._routes.get(descriptor):
                    self._accept(route)
                elif descriptor == orders.fileno():
                    self._cut, self._reset = orders.recv()
                    self._apply_cut()

    def _apply_cut(self) -> None:
        for half in list(self._halves.values()):
            if self._reset and half.link in self._cut:
                self._close(half)
        for half in self._halves.values():
            self._watch(half)

    def _accept(self, route: _Route) -> None:
        near, far = route.listener.accept()[0], socket.socket()
        if (self._reset and route.link in self._cut) or far.connect_ex(("127.0.0.1", route.port)):
            near.close()
            far.close()
            return
        halves = _Half(near, far, route.link), _Half(far, near, route.link[::-1])
        for half in halves:
            half.source.setblocking(False)
            half.source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._halves[half.source.fileno()] = half
            self._poll.register(half.source, 0)
        for half in halves:
            self._watch(half)

    def _back(self, half: _Half) -> _Half:
        return self._halves[half.sink.fileno()]

    def _watch(self, half: _Half) -> None:
        reads = not half.unsent and half.link not in self._cut
        writes = bool(self._back(half).unsent)
        self._poll.modify(half.source, select.EPOLLIN * reads | select.EPOLLOUT * writes)

    def _move(self, half: _Half, flags: int) -> None:
        try:
            if flags & select.EPOLLOUT:
                back = self._back(half)
                self._send(back, back.unsent)
            elif flags & select.EPOLLIN and (data := half.source.recv(65536)):
                self._send(half, data)
            else:
                self._close(half)
        except BlockingIOError:
            pass
        except OSError:
            self._close(half)

    def _send(self, half: _Half, data: bytes) -> None:
        was_waiting = bool(half.unsent)
        try:
            half.unsent = data[half.sink.send(data) :]
        except BlockingIOError:
            half.unsent = data
        if was_waiting or half.unsent:
            self._watch(half)
            self._watch(self._back(half))

    def _close(self, half: _Half) -> None:
        for end in (half.source, half.sink):
            if self._halves.pop(end.fileno(), None):
                end.close()
