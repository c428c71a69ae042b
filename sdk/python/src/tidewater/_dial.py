"""A TCP connection to one of a name's addresses."""

import asyncio
import random
import socket
from typing import Any

from websockets.uri import parse_uri

# How long an address is tried alone before the next joins it.
_HEAD_START_S = 0.25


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
