"""After the drain: reads every block again at every gateway, and the accounts' pasts."""

import asyncio
from collections.abc import Iterator
from random import Random
from typing import Any

from audit.client.keys import OPERATOR
from audit.client.pool import RETRY_S, Pool
from audit.client.wire import Value, variant
from audit.history import Name
from audit.load.cast import Cast
from audit.load.readers import FIRST, Reader

AT_ONCE, BLOCKS_CERTIFIED = 16, 100


async def _ask(pool: Pool, asker: int, question: Value) -> Value:
    """Asks at any gateway, until one gives more than "not now"."""
    while True:
        answer = await pool.query(asker, variant("Past", question))
        if answer and answer.value.kind not in ("Busy", "Unavailable"):
            return answer
        await asyncio.sleep(RETRY_S)


async def _page_through(pool: Pool, asker: int, kind: str, **fields: Any) -> None:
    span = Value(**vars(FIRST))
    while True:
        page = (await _ask(pool, asker, variant(kind, span=span, **fields))).value
        if not page.more:
            return
        span.after = page.rows[-1].cursor if page.rows else span.after


async def _reread_blocks(pool: Pool, gateway: int, height: int) -> None:
    reader = Reader(pool, OPERATOR, variant("Blocks"), gateway)
    task = asyncio.create_task(reader.run())
    try:
        while reader.height < height:
            await asyncio.sleep(RETRY_S)
    finally:
        task.cancel()


async def reread(pool: Pool, cast: Cast, height: int, names: list[Name], random: Random) -> None:
    await asyncio.gather(*(_reread_blocks(pool, gateway, height) for gateway in pool.gateways))
    await inquire(pool, cast.owners, height, names, random)


async def inquire(
    pool: Pool, owners: dict[int, int], height: int, names: list[Name], random: Random
) -> None:
    """Asks for the certificates of those keys and of some blocks, and for each account's past."""
    questions = [(sender, variant("Certificate", sender=None, key=key)) for sender, key in names]
    for _ in range(BLOCKS_CERTIFIED):
        questions.append((OPERATOR, variant("Certificates", height=random.randint(1, height))))

    async def ask_in_turn(left: Iterator[tuple[int, Value]]) -> None:
        for asker, question in left:
            await _ask(pool, asker, question)

    await asyncio.gather(*map(ask_in_turn, [iter(questions)] * AT_ONCE))
    await _page_through(pool, OPERATOR, "Withdrawals", from_number=1)
    for account, owner in owners.items():
        await _page_through(pool, owner, "Fills", account=account)
        await _page_through(pool, owner, "Ledger", account=account, lines=variant("All"))
