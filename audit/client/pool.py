"""A connection to every gateway, kept up, with the same senders logged in on each."""

import asyncio
import contextlib
import random
import ssl
from pathlib import Path

from audit.client.connection import Connection
from audit.client.keys import Signer, new_key
from audit.client.record import Recorder
from audit.client.stream import Stream
from audit.client.wire import Value

RETRY_S = 0.1


class Pool:
    def __init__(
        self, recorder: Recorder, authority: Path, ports: list[int], signers: list[Signer]
    ) -> None:
        self.gateways = range(len(ports))
        self._recorder, self._ports, self._signers = recorder, ports, signers
        self._tls = ssl.create_default_context(cafile=authority)
        self._connections: dict[int, Connection] = {}

    async def keep_up(self) -> None:
        await asyncio.gather(*map(self._redial, self.gateways))

    async def dial(self, gateway: int) -> Stream:
        return await Stream.dial(self._ports[gateway], self._tls)

    async def _redial(self, gateway: int) -> None:
        while True:
            connection = self._connections[gateway] = Connection(self._recorder, gateway)
            with contextlib.suppress(OSError):
                await connection.serve(await self.dial(gateway), self._signers)
            await asyncio.sleep(RETRY_S)

    async def pick(self, gateway: int | None = None) -> Connection:
        """Waits for a connection to that gateway, or to any."""
        while True:
            ready = [
                c for c in self._connections.values() if c.ready and gateway in (None, c.gateway)
            ]
            if ready:
                return random.choice(ready)
            await asyncio.sleep(RETRY_S)

    async def submit(
        self, sender: int, key: bytes, action: Value, gateway: int | None = None
    ) -> Value | None:
        """Sends one copy, and gives its verdict."""
        connection = await self.pick(gateway)
        reply = await connection.call("Submit", entry=Value(sender=sender, key=key, action=action))
        return reply and reply.verdict

    async def query(self, asker: int, query: Value, gateway: int | None = None) -> Value | None:
        reply = await (await self.pick(gateway)).call("Query", asker=asker, query=query)
        return reply and reply.answer

    async def settle(self, sender: int, key: bytes, action: Value) -> Value:
        """Sends copies until one gets a verdict on the key itself."""
        while True:
            verdict = await self.submit(sender, key, action)
            if verdict and verdict.kind not in ("Refused", "InDoubt"):
                return verdict
            await asyncio.sleep(RETRY_S)

    async def perform(self, sender: int, action: Value) -> Value:
        """Runs an action once, under as many keys as that takes, and gives its outcome."""
        while (verdict := await self.settle(sender, new_key(), action)).kind == "Expired":
            pass
        if verdict.kind != "Outcome" or verdict.outcome.effect.kind == "Rejected":
            raise RuntimeError(f"{action} got {verdict}")
        outcome: Value = verdict.outcome
        return outcome
