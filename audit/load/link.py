"""A client of Hyperliquid's API, which sends each signed order several times, to any gateways."""

import asyncio
import contextlib
import json
import ssl
import time
from random import Random
from typing import Self
from urllib.parse import urlsplit

from audit.client.hyperliquid import signed
from audit.client.record import Recorder
from audit.load.cast import MARKETS, PRICE, Cast
from audit.rig.layout import HOST
from audit.rig.venue import Venue

ACCOUNT = 4
ORDER_EVERY_S = 0.3


class Link:
    def __init__(
        self, venue: Venue, recorder: Recorder, random: Random, url: str, secret: bytes
    ) -> None:
        self._venue, self._recorder, self._random = venue, recorder, random
        self._path, self._secret = urlsplit(url).path, secret
        self._tls = ssl.create_default_context(cafile=venue.folder / "ca.pem")

    @classmethod
    async def make(cls, venue: Venue, recorder: Recorder, cast: Cast, random: Random) -> Self:
        key = venue.folder / "secrets" / "linker.key"
        key.touch(mode=0o600)
        key.write_text(cast.signers[ACCOUNT].seed.hex())
        words = f"link --account {ACCOUNT} --as linker --json --dir".split()
        command = await asyncio.create_subprocess_exec(
            venue.binary, *words, venue.folder, stdout=asyncio.subprocess.PIPE
        )
        link = json.loads((await command.communicate())[0])
        recorder.write("linked", sender=link["sender"], owner=cast.owners[ACCOUNT])
        return cls(venue, recorder, random, link["url"], bytes.fromhex(link["private_key"][2:]))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                self._order(group)
                await asyncio.sleep(ORDER_EVERY_S)

    def _order(self, group: asyncio.TaskGroup) -> None:
        """It has no cloid, which would hide a second run. Its nonce tells it from all others."""
        pick, nonce = self._random.choice, int(time.time() * 1000)
        order = {
            "a": pick(MARKETS),
            "b": pick([True, False]),
            "p": str((PRICE + self._random.randint(-300, 300)) / 100),
            "s": str(self._random.randint(1, 5)),
            "r": False,
            "t": {"limit": {"tif": pick(["Ioc", "Ioc", "Gtc", "Alo"])}},
        }
        action = {"type": "order", "orders": [order], "grouping": "na"}
        is_forged = self._random.random() < 0.1
        secret = self._random.randbytes(32) if is_forged else self._secret
        for _ in range(self._random.randint(1, 3)):
            body = signed(secret, action, nonce, pick([b"a", b"b"]))
            after_s = pick([0, 0, 0.05, 1, 11])
            group.create_task(
                self._post(body, nonce, is_forged, after_s, pick(self._venue.http_ports))
            )

    async def _post(
        self, body: bytes, nonce: int, is_forged: bool, after_s: float, port: int
    ) -> None:
        await asyncio.sleep(after_s)
        head = f"POST {self._path}/exchange HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n"
        page = b""
        try:
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(HOST, port, ssl=self._tls)
                with contextlib.closing(writer):
                    writer.write(head.encode() + body)
                    page = await reader.read()
        finally:
            self._recorder.write("posted", nonce=nonce, is_forged=is_forged, page=page.decode())
