"""Frames over TLS."""

import asyncio
import ssl
from typing import Self

from audit.client.wire import encode


class Stream:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.certificate: bytes = writer.get_extra_info("ssl_object").getpeercert(True)

    @classmethod
    async def dial(cls, port: int, tls: ssl.SSLContext) -> Self:
        name = "gateway.tidewater"
        return cls(*await asyncio.open_connection("127.0.0.1", port, ssl=tls, server_hostname=name))

    async def read(self) -> bytes:
        length = int.from_bytes(await self._reader.readexactly(4), "little")
        return await self._reader.readexactly(length)

    def write(self, frame: bytes) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode("bytes", frame))

    def close(self) -> None:
        self._writer.transport.abort()
