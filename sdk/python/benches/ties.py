"""Measures who wins when two orders race, on a venue that `tidewater up` is running in the folder given.

Each line is a race, and how often its first side was ahead. It exits with 1 unless ties split within
40 to 60%, and a head start of 3 ms wins 95%."""

import asyncio
import sys
import time
from contextlib import AsyncExitStack
from decimal import Decimal
from pathlib import Path

from tidewater import Client, Options, Order, Place, Sender, SigningKey, actions, streams

PAIRS = 400
MARKET, PRICE, LOT = "RACE", Decimal(100), Decimal("0.001")
# Alice and Bob are on different shards. Gateways 0 to 2 share a region, as do 3 and 4, and 5 and 6.
ACCOUNTS = {"alice": 0, "bob": 1, "maker": 2}
RACES = [
    ("neighbours", ("alice", 1), ("alice", 2)),
    ("shards", ("alice", 1), ("bob", 1)),
    ("regions 0 and 1", ("alice", 0), ("alice", 3)),
    ("regions 0 and 2", ("alice", 2), ("bob", 5)),
    ("regions 1 and 2", ("bob", 4), ("bob", 6)),
]

Side = tuple[Sender, int]


def size(pair: int, side: int) -> Decimal:
    """A fill does not name the other party, so each order has a size of its own."""
    return (1 + 2 * pair + side) * LOT


async def send_pairs(sides: list[Side], takes: bool, lead_s: float) -> None:
    """The two sides take turns at sending first."""
    sent = []
    for pair in range(PAIRS):
        for side in (pair % 2, 1 - pair % 2):
            sender, account = sides[side]
            order = Order(
                account,
                MARKET,
                "sell",
                size(pair, side),
                PRICE,
                "immediate_or_cancel" if takes else "post_only",
            )
            sent.append(await sender.submit(Place(order)))
            await asyncio.sleep(0)
            until = time.perf_counter() + lead_s
            while time.perf_counter() < until:
                pass
        await asyncio.sleep(0.005)
    for pending in sent:
        await pending


async def race(maker: Sender, sides: list[Side], takes: bool, lead_s: float) -> float:
    """The part of the pairs that the side with the head start won, or in a tie the first side."""
    buy = Place(Order(ACCOUNTS["maker"], MARKET, "buy", PAIRS * (2 * PAIRS + 1) * LOT, PRICE))
    if takes:
        height = (await maker.execute(buy)).height
    await send_pairs(sides, takes, lead_s)
    if not takes:
        height = (await maker.execute(buy)).height
    places: dict[Decimal, int] = {}
    with await maker.watch_account(ACCOUNTS["maker"], height) as feed:
        while len(places) < 2 * PAIRS:
            for record in getattr((await anext(feed))[1], "records", []):
                if isinstance(record, streams.Fill) and record.fill.market == MARKET:
                    places[record.fill.size] = len(places)
    firsts = [pair % 2 if lead_s else 0 for pair in range(PAIRS)]
    return sum(places[size(pair, it)] < places[size(pair, 1 - it)] for pair, it in enumerate(firsts)) / PAIRS


async def main(folder: Path) -> bool:
    options, is_fair = Options.from_folder(folder), True
    async with AsyncExitStack() as stack:

        async def login(name: str, gateway: int) -> Sender:
            client = await stack.enter_async_context(
                Client(Options([options.gateways[gateway]], options.ca_file))
            )
            return await client.login(SigningKey.read(folder / f"secrets/{name}.key"))

        spec = actions.MarketSpec(MARKET, Decimal(1), LOT, LOT, 1000, 10, 0, 0, PRICE)
        await (await login("operator", 0)).execute(actions.ListMarket(spec))
        maker, oracle = await login("maker", 0), await login("oracle", 0)
        for name, *racers in RACES:
            sides = [(await login(owner, gateway), ACCOUNTS[owner]) for owner, gateway in racers]
            for takes in (False, True):
                shares = []
                for lead_s in (0, 0.003):
                    await oracle.execute(actions.Prices({MARKET: PRICE}))
                    shares.append(await race(maker, sides, takes, lead_s))
                kind = "takes" if takes else "queue"
                print(f"{name}, {kind}: ties {shares[0]:.0%}, 3 ms ahead {shares[1]:.1%}", flush=True)
                is_fair &= 0.4 <= shares[0] <= 0.6 and shares[1] >= 0.95
    return is_fair


if __name__ == "__main__":
    sys.exit(not asyncio.run(main(Path(sys.argv[1]))))
