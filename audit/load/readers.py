"""Clients that read: feeds that are resumed by cursor, and a stranger who asks for too much."""

import asyncio
import contextlib
from random import Random

from audit.client.keys import OPERATOR, PUBLIC, new_key
from audit.client.pool import RETRY_S, Pool
from audit.client.wire import Value, variant
from audit.load.cast import Cast

FIRST = Value(since=None, until=None, after=None, newest_first=False, limit=200)
"""The first page of all time."""


class Reader:
    """Follows a topic. With no gateway it keeps moving, and skips no block that it may read."""

    def __init__(self, pool: Pool, asker: int, topic: Value, gateway: int | None = None) -> None:
        self._pool, self._asker, self._topic, self._gateway = pool, asker, topic, gateway
        self._cursor: int | None = 1 if topic.kind == "Blocks" else None
        self.height = 0

    async def run(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1.5 if self._gateway is None else None):
                    await self._subscribe()
                    await asyncio.sleep(RETRY_S)

    async def _subscribe(self) -> None:
        connection = await self._pool.pick(self._gateway)
        request = {"asker": self._asker, "topic": self._topic, "from": self._cursor}
        number, inbox = connection.begin("Subscribe", **request)
        try:
            while (reply := await inbox.get()) and reply.kind == "Feed":
                self.height, self._cursor = reply.height, reply.height + 1
        finally:
            connection.end(number)
            connection.send("Unsubscribe", id=number)
        reason = reply and reply.reason.kind
        if reason == "Forbidden" or (reason == "TooOld" and self._gateway is not None):
            self._cursor = None


def roaming(pool: Pool, cast: Cast) -> list[Reader]:
    return [
        Reader(pool, cast.stranger, variant("Book", 0)),
        Reader(pool, PUBLIC, variant("Trades", 1)),
        *(Reader(pool, cast.owners[account], variant("Account", account)) for account in (0, 7)),
        *(Reader(pool, agent, variant("Account", 1)) for agent in cast.agents),
    ]


async def glance(pool: Pool, asker: int, market: int) -> None:
    """Takes a book's snapshot, and follows it for a few blocks."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.3):
            await Reader(pool, asker, variant("Book", market)).run()


async def pry(pool: Pool, cast: Cast, random: Random) -> None:
    """Asks for others' data, and acts in their names, where only the stranger has logged in."""
    while True:
        account, owner = random.choice(list(cast.owners.items()))
        asker = random.choice([cast.stranger, owner, OPERATOR, PUBLIC])
        for query in (
            variant("Account", account=account),
            variant("OpenOrders", account=account, after=None),
            variant("Fills", account=account, **{"from": 1}),
            variant("LabelledOrders", account=account, after=None),
            variant("Accounts", after=None),
            variant("Block", height=1),
            variant("Audit"),
            variant("Admin", variant("Fate", sender=owner, key=new_key())),
            variant("Past", variant("Ledger", account=account, lines=variant("All"), span=FIRST)),
            variant("Past", variant("Withdrawals", from_number=1, span=FIRST)),
            variant("Past", variant("Certificates", height=1)),
        ):
            await pool.query(asker, query)
        for topic in (variant("Blocks"), variant("Account", account)):
            connection = await pool.pick()
            await connection.call("Subscribe", asker=asker, topic=topic, **{"from": None})
        for action in (
            variant("Withdraw", account=account, amount=1),
            variant("AddAccount"),
            variant("Grant", account=account, agent=cast.stranger, markets=[], expires=None),
            variant("Operate", variant("Deposit", account=account, amount=1)),
        ):
            await pool.submit(asker, new_key(), action)
        await asyncio.sleep(0.3)
