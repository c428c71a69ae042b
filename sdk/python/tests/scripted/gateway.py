"""Gateways whose lines the test writes. They answer logins, pings and queries of the newest header
by themselves."""

import asyncio
import contextlib
import dataclasses
import json
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from ipaddress import ip_address
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from websockets import ConnectionClosed
from websockets.asyncio.server import ServerConnection, serve

from tidewater import CancelAll, Client, Options, Sender, SigningKey

HEIGHT = 100
Json = dict[str, Any]


def self_signed(path: Path) -> Path:
    key, name, now = (
        Ed25519PrivateKey.generate(),
        x509.Name.from_rfc4514_string("CN=gateway"),
        datetime.now(UTC),
    )
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - timedelta(1), now + timedelta(1))
    names = x509.SubjectAlternativeName(
        [
            x509.IPAddress(ip_address("127.0.0.1")),
            x509.DNSName("gateway.test"),
            x509.DNSName("gateway.tidewater"),
        ]
    )
    certificate = builder.add_extension(names, critical=False).sign(key, None)
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    path.write_bytes(certificate.public_bytes(Encoding.PEM) + secret)
    return path


class Peer:
    """The gateway's end of one connection."""

    def __init__(self, gateway: int, socket: ServerConnection) -> None:
        self.gateway, self.socket, self.frozen, self.answers_pings = gateway, socket, False, True
        self.height, self.ails, self.leap_ms = HEIGHT, False, 0
        self.senders: set[int] = set()
        self.is_finalized = False
        """Until it is set, a client's own dead-man switch is refused."""
        self.is_busy = False
        """Set it to call the next query of the newest header `busy`."""
        self.is_stuck = False
        """While it is, its newest block is from before this connection."""
        self.on_ping: Callable[[], Awaitable[None]] | None = None
        """It runs before each pong."""
        self.requests: asyncio.Queue[Json] = asyncio.Queue()

    async def serve(self, ahead_ms: int, crowd: list[str], is_starting: bool) -> None:
        def clock() -> Json:
            if is_starting and not self.senders:
                return {"time_ms": time.time_ns() // 10**6, "height": 0}
            return {"time_ms": time.time_ns() // 10**6 + ahead_ms + self.leap_ms, "height": self.height}

        logged_in, cut_ms = False, clock()["time_ms"] - 1
        first = clock() | {"height": 0 if is_starting else HEIGHT - 1}
        await self.reply("hello", version=1, gateway=self.gateway, challenge="00" * 32, **first)
        async for request in (request async for message in self.socket for request in json.loads(message)):
            if self.frozen:
                continue
            if request["type"] == "login":
                logged_in = True
                key = request["public_key"]
                sender = 6 + crowd.index(key) if key in crowd else 5
                self.senders.add(sender)
                # Of a crowd, the second gateway takes for ever over some.
                if self.gateway == 0 or sender not in range(76, 196):
                    await self.reply("logged_in", public_key=key, sender=sender, holder=5)
            elif request["type"] == "ping":
                if self.on_ping:
                    await self.on_ping()
                if self.answers_pings:
                    await self.reply("pong", id=request["id"], ailing=self.ails, **clock())
            elif request["type"] == "query" and request["query"] == {"type": "header", "height": None}:
                await self.answer_header(request, cut_ms if self.is_stuck else clock()["time_ms"])
            elif "client" in request.get("action", ()) and not self.is_finalized:
                error = {"code": "invalid", "message": "unknown field `client`"}
                await self.reply("copy", id=request["id"], verdict={"type": "refused", "error": error})
            elif logged_in:
                self.requests.put_nowait(request)

    async def reply(self, kind: str, **fields: object) -> None:
        await self.socket.send(json.dumps([{"type": kind, **fields}]))

    async def request(self, kind: str) -> Json:
        while (request := await self.requests.get())["type"] == "unsubscribe" != kind:
            pass
        assert request["type"] == kind
        return request

    async def judge(self, verdict: Json) -> Json:
        """Takes the next request, which must be a copy, and gives it `verdict`."""
        copy = await self.request("submit")
        await self.reply("copy", id=copy.pop("id"), arrived=HEIGHT, verdict=verdict)
        return copy

    async def answer_header(self, query: Json, time_ms: int) -> None:
        if self.is_busy:
            self.is_busy, error = False, {"code": "busy", "message": "busy"}
            await self.reply("answer", id=query["id"], answer={"type": "error", "error": error})
            return
        header: Json = {"height": self.height, "time_ms": time_ms, "executed": 0, "duplicates": 0}
        header |= dict.fromkeys(("hash", "parent", "body", "state"), "")
        await self.reply("answer", id=query["id"], answer={"type": "header", "header": header})

    async def answer_look_up(self, fate: Json) -> None:
        await self.reply(
            "answer", id=(await self.request("query"))["id"], answer={"type": "fate", "fate": fate}
        )


class Venue:
    def __init__(self, stack: contextlib.AsyncExitStack, options: Options) -> None:
        self.stack, self.options, self.ahead_ms = stack, options, 0
        self.is_starting = False
        """While it is, a gateway knows of no block until a login."""
        self.is_finalized = False
        """What each new connection begins with."""
        self.crowd: list[str] = []
        """The public keys of senders 6, 7 and so on. Any other is sender 5."""
        self.peers: asyncio.Queue[Peer] = asyncio.Queue()

    async def next_asked(self, peers: list[Peer]) -> Peer:
        """The next of `peers` to get a request. New connections are added to them."""
        async with asyncio.timeout(50):
            while True:
                while not self.peers.empty():
                    peers.append(self.peers.get_nowait())
                if asked := [peer for peer in peers if not peer.requests.empty()]:
                    return asked[0]
                await asyncio.sleep(0.001)

    async def login_alone(self) -> tuple[Sender, Peer]:
        """With one gateway, which then gets every copy."""
        return await self.login(gateways=self.options.gateways[:1])

    async def login_at_both(self) -> tuple[Sender, Peer, Peer]:
        """A sender that has had an outcome from the open block, and its two connections."""
        sender, first = await self.login()
        ran = {"type": "outcome", "outcome": {"height": HEIGHT + 1, "effect": {"type": "done"}}}
        await asyncio.gather(sender.execute(CancelAll()), first.judge(ran))
        second = await self.peers.get()
        await asyncio.sleep(0.1)
        return sender, first, second

    async def login(self, **changes: Any) -> tuple[Sender, Peer]:
        self.client = await self.stack.enter_async_context(
            Client(dataclasses.replace(self.options, **changes))
        )
        return await self.client.login(SigningKey.generate()), await self.peers.get()


@contextlib.asynccontextmanager
async def two_gateways(folder: Path) -> AsyncIterator[Venue]:
    certificate, tls = self_signed(folder / "gateway.pem"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate)

    async def accept(gateway: int, socket: ServerConnection) -> None:
        venue.peers.put_nowait(peer := Peer(gateway, socket))
        peer.is_finalized = venue.is_finalized
        with contextlib.suppress(ConnectionClosed):
            await peer.serve(venue.ahead_ms, venue.crowd, venue.is_starting)

    async with contextlib.AsyncExitStack() as stack:
        servers = [
            await stack.enter_async_context(serve(partial(accept, n), "127.0.0.1", 0, ssl=tls))
            for n in (0, 1)
        ]
        addresses = [f"127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}" for server in servers]
        # Long enough that the client leaves a gateway only when the script gives it cause.
        venue = Venue(stack, Options(addresses, certificate, silence_s=60, preferred=1))
        yield venue
