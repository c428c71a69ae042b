"""The Python SDK's rows of `cargo bench --bench clients`, which prepares the venue and runs this.

Each line is a name, a number and its unit, separated by tabs."""

import asyncio
import itertools
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from decimal import Decimal
from functools import partial
from pathlib import Path

from tidewater import Cancel, CancelMany, Client, Options, Quote, SigningKey
from tidewater.actions import Ladder, OrderName, Slot
from tidewater.outcomes import Quoted

MARK, LOT = 50_000, Decimal("0.001")


async def latency(name: str, repeats: int, work: Callable[[], Awaitable[object]]) -> None:
    times_ms = []
    for _ in range(repeats):
        began = time.perf_counter()
        await work()
        times_ms.append((time.perf_counter() - began) * 1000)
    print(name, statistics.median(times_ms), "ms", sep="\t")


async def main(folder: Path, first_block: int, last_block: int) -> None:
    async with Client(Options.from_folder(folder)) as client:
        alice = await client.login(SigningKey.read(folder / "secrets/alice.key"))
        await latency("one cancel", 200, lambda: alice.execute(Cancel(client.fresh_key())))

        bob, rounds = await client.login(SigningKey.read(folder / "secrets/bob.key")), itertools.count(1)

        async def quote(slots: int) -> None:
            nearest = 600 + next(rounds) % 2 * 100
            bids, asks = (
                [Slot(Decimal(MARK + way * (nearest + slot)), LOT) for slot in range(slots)]
                for way in (-1, 1)
            )
            outcome = await bob.execute(Quote(Ladder(1, "BTC-PERP", bids, asks)))
            assert isinstance(outcome.effect, Quoted), outcome

        for slots in (1, 32):
            await latency(f"a mass quote of {2 * slots} orders", 200, partial(quote, slots))

        def cancel(batch: int) -> Cancel | CancelMany:
            if batch == 1:
                return Cancel(client.fresh_key())
            return CancelMany([OrderName(alice.id, client.fresh_key()) for _ in range(batch)])

        for batch in (1, 200):
            began, count = time.perf_counter(), 1_000_000
            fates = await alice.execute_all(cancel(batch) for _ in range(count // batch))
            assert not any(isinstance(fate, Exception) for fate in fates)
            per_s = count / (time.perf_counter() - began)
            print(f"a million cancels, {batch} to a message", per_s, "/s", sep="\t")

        await latency("book, 1 level", 500, lambda: alice.book("BTC-PERP", 1))
        await latency("book, 1,000 levels", 100, lambda: alice.book("BTC-PERP", 500))
        await latency("150 markets", 100, alice.markets)
        await latency("20,000 open orders", 5, lambda: alice.open_orders(0))

        async def replay() -> None:
            with await alice.watch_account(0, first_block) as stream:
                while (await anext(stream))[0] < last_block:
                    pass

        await latency("feed of 20,000 orders", 5, replay)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
