"""A WebSocket to one of a name's addresses."""

import asyncio
import random
import socket
import ssl
from typing import Any, cast

from websockets.asyncio.client import connect
from websockets.uri import parse_uri

from ._connection import Socket

# How long an address is tried alone before the next joins it.
_HEAD_START_S = 0.25
_MAX_REPLY_BYTES = 256 << 20
# Whoever asks for this name is shown the venue's own certificate.
_GATEWAY_NAME = "gateway.tidewater"


async def open_socket(gateway: str, tls: ssl.SSLContext, has_ca: bool) -> Socket:
    """A gateway with a public certificate for its name shows that. So a client that `has_ca` of its own then
    asks for the venue's certificate, which must still carry the name that was dialled."""
    host = parse_uri(f"wss://{gateway}").host
    try:
        return await _open(gateway, tls, host)
    except ssl.SSLCertVerificationError as distrust:
        if not has_ca:
            raise
        try:
            opened = await _open(gateway, tls, _GATEWAY_NAME)
        except OSError:
            raise distrust from None
        names = opened.transport.get_extra_info("peercert")["subjectAltName"]
        if not any(kind == "DNS" and name.lower() == host for kind, name in names):
            opened.transport.abort()
            raise
        return opened


async def _open(gateway: str, tls: ssl.SSLContext, name: str) -> Socket:
    opened = await connect(
        f"wss://{gateway}/v1/ws?batch=true",
        sock=await dial(gateway),
        ssl=tls,
        server_hostname=name,
        proxy=None,
        compression=None,
        ping_interval=None,
        open_timeout=None,
        max_size=_MAX_REPLY_BYTES,
        create_connection=Socket,
    )
    return cast(Socket, opened)


async def dial(gateway: str) -> socket.socket:
    """The addresses are tried in a drawn order, since the nearest may be that of an ailing gateway. A silent
    one holds the others up only briefly."""
    uri = parse_uri(f"wss://{gateway}")
    found = await asyncio.get_running_loop().getaddrinfo(uri.host, uri.port, type=socket.SOCK_STREAM)
    untried = random.SystemRandom().sample(found, len(found))
    trying: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            if untried:
                family, _, protocol, _, address = untried.pop()
                trying.add(asyncio.create_task(_connect(family, protocol, address)))
            done, _ = await asyncio.wait(trying, timeout=_HEAD_START_S, return_when=asyncio.FIRST_COMPLETED)
            for attempt in done:
                trying.remove(attempt)
                if attempt.exception() is None or not (trying or untried):
                    return attempt.result()
    finally:
        for attempt in trying:
            if not attempt.cancel() and attempt.exception() is None:
                attempt.result().close()


async def _connect(family: int, protocol: int, address: tuple[Any, ...]) -> socket.socket:
    # asyncio turns Nagle's algorithm off only if the socket names its protocol.
    opened = socket.socket(family, socket.SOCK_STREAM, protocol)
    try:
        opened.setblocking(False)
        await asyncio.get_running_loop().sock_connect(opened, address)
    except BaseException:
        opened.close()
        raise
    return opened
