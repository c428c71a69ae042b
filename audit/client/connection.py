"""One TLS connection to a gateway."""

import asyncio
import itertools
from typing import Any

from audit.client.keys import Signer
from audit.client.record import Recorder
from audit.client.stream import Stream
from audit.client.wire import Value, decode, encode, variant

Inbox = asyncio.Queue[Value | None]
"""The replies to one request, and then `None` if the connection ends."""

_numbers = itertools.count()


class Connection:
    def __init__(self, recorder: Recorder, gateway: int) -> None:
        self.gateway = gateway
        self.ready = False
        self._recorder = recorder
        self._number = next(_numbers)
        self._ids = itertools.count()
        self._inboxes: dict[int, Inbox] = {}

    async def serve(self, stream: Stream, signers: list[Signer]) -> None:
        """Logs everyone in, and hands out replies until the connection ends."""
        self._stream = stream
        self._recorder.write("opened", connection=self._number, gateway=self.gateway)
        try:
            await self._read(signers)
        except (OSError, EOFError):
            self._recorder.write("broken", connection=self._number)
        finally:
            self.ready = False
            stream.close()
            for inbox in self._inboxes.values():
                inbox.put_nowait(None)

    async def _read(self, signers: list[Signer]) -> None:
        logins_left = len(signers)
        while True:
            frame = await self._stream.read()
            self._recorder.write("received", connection=self._number, frame=frame.hex())
            reply = decode("Reply", frame)
            if reply.kind == "Hello":
                self.send("Extend")
                for signer in signers:
                    signature = signer.answer(reply.challenge, self._stream.certificate)
                    self.send("Login", version=1, public_key=signer.public_key, signature=signature)
            elif reply.kind == "LoggedIn":
                logins_left -= 1
                self.ready = logins_left == 0
            elif reply.kind in ("LoginFailed", "Goodbye"):
                raise EOFError(reply.reason)
            elif inbox := self._inboxes.get(reply.id):
                inbox.put_nowait(reply)

    def send(self, kind: str, **fields: Any) -> None:
        frame = encode("Request", variant(kind, **fields))
        self._recorder.write("sent", connection=self._number, frame=frame.hex())
        self._stream.write(frame)

    def begin(self, kind: str, **fields: Any) -> tuple[int, Inbox]:
        """Sends a request. Call `end` once its replies are no longer wanted."""
        number, inbox = next(self._ids), Inbox()
        self._inboxes[number] = inbox
        self.send(kind, id=number, **fields)
        return number, inbox

    def end(self, number: int) -> None:
        del self._inboxes[number]

    async def call(self, kind: str, **fields: Any) -> Value | None:
        """The request's last reply, or `None` if the connection ended first."""
        number, inbox = self.begin(kind, **fields)
        try:
            while (reply := await inbox.get()) and reply.kind == "Copy":
                if reply.verdict.kind != "Ack":
                    break
            return reply
        finally:
            self.end(number)
