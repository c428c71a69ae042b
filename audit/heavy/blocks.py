"""Reads whole blocks, which are too many for the record. Each function needs its own process."""

import asyncio
import contextlib
import itertools
import ssl
import time
from collections.abc import AsyncGenerator
from pathlib import Path

from blake3 import blake3

from audit.client.keys import OPERATOR, Signer
from audit.client.pool import RETRY_S
from audit.client.stream import Stream
from audit.client.wire import Value, decode, encode, variant

PATIENCE_S = 45


async def _feed(folder: Path, port: int, first: int, quiet_s: float) -> AsyncGenerator[Value, None]:
    """The blocks that one subscription gives."""
    signer = Signer(bytes.fromhex((folder / "secrets" / "operator.key").read_text()))
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    with contextlib.suppress(OSError, EOFError):
        stream = await asyncio.wait_for(Stream.dial(port, tls), quiet_s)
        with contextlib.closing(stream):
            while True:
                reply = decode("Reply", await asyncio.wait_for(stream.read(), quiet_s))
                if reply.kind == "Hello":
                    proof = {"signature": signer.answer(reply.challenge, stream.certificate)}
                    login = variant("Login", version=1, public_key=signer.public_key, **proof)
                    stream.write(encode("Request", variant("Extend")))
                    stream.write(encode("Request", login))
                elif reply.kind == "LoggedIn":
                    terms = {"id": 0, "asker": OPERATOR, "topic": variant("Blocks"), "from": first}
                    stream.write(encode("Request", variant("Subscribe", **terms)))
                elif reply.kind == "Feed":
                    yield reply.update.block
                else:
                    break
    await asyncio.sleep(RETRY_S)


def _seen(block: Value) -> bytes:
    """Its header, and the hash that its body really has."""
    return encode("BlockHeader", block.header) + blake3(block.body).digest()


async def _follow(folder: Path, ports: list[int]) -> None:
    height, last = 0, folder / "last"
    with (folder / "chain").open("wb") as chain, (folder / "seen-live").open("wb") as seen:
        for port in itertools.cycle(ports):
            async with contextlib.aclosing(_feed(folder, port, height + 1, 2)) as feed:
                async for block in feed:
                    chain.write(encode("bytes", encode("Block", block)))
                    seen.write(_seen(block))
                    height += 1
                    if height % 64 == 0:
                        break
            if last.exists() and int(last.read_text() or height + 1) <= height:
                return


async def _reread(folder: Path, gateway: int, port: int, heights: range) -> int:
    height, moved_s = heights.start, time.monotonic()
    with (folder / f"seen-at-gateway-{gateway}-from-{height}").open("wb") as seen:
        while height in heights and time.monotonic() < moved_s + PATIENCE_S:
            async with contextlib.aclosing(_feed(folder, port, height, 10)) as feed:
                async for block in feed:
                    if block.header.height != height or height not in heights:
                        return height
                    seen.write(_seen(block))
                    height, moved_s = height + 1, time.monotonic()
    return height


def follow(folder: Path, ports: list[int]) -> None:
    """Writes every block to `chain`, from each gateway in turn, up to the height in `last`."""
    asyncio.run(_follow(folder, ports))


def reread(folder: Path, gateway: int, port: int, heights: range) -> int:
    """Gives the first height that the gateway did not serve."""
    return asyncio.run(_reread(folder, gateway, port, heights))
