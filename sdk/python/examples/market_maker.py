"""Quotes both sides of one market around its mark, leaning against its position.

    python market_maker.py --as alice --account 0 --market BTC-PERP

It prints a line for each fill, and for each round of quotes. It stops at Ctrl-C or after --rounds.
If it dies instead, the venue cancels its quotes.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import signal
from decimal import Decimal
from pathlib import Path

from tidewater import CancelAll, Client, Failure, Options, Quote, Sender, SigningKey, Unreachable, outcomes
from tidewater.actions import Ladder, MarketSpec, Slot

HALF_SPREAD_TICKS = 5
QUOTE_EVERY_S = 0.1
DISCONNECT_S = 15


class Maker:
    def __init__(self, sender: Sender, account: int, market: str) -> None:
        self.sender, self.account, self.market = sender, account, market
        self.position = Decimal(0)

    async def run(self, rounds: int) -> None:
        spec = (await self.sender.markets())[self.market].spec
        account = await self.sender.account(self.account)
        self.position = sum((it.size for it in account.positions if it.market == self.market), Decimal(0))
        await self.sender.cancel_on_disconnect(DISCONNECT_S)
        async with asyncio.TaskGroup() as tasks:
            # The stream takes up where the query left off, so every fill is counted once.
            fills = tasks.create_task(self.follow_fills(account.height + 1))
            try:
                for number in range(rounds):
                    # An outage costs rounds, and no more.
                    with contextlib.suppress(Failure, Unreachable):
                        print(f"round {number}: {await self.quote(spec)}", flush=True)
                    await asyncio.sleep(QUOTE_EVERY_S)
            finally:
                # If the cancel-all fails, this raises, and the switch stays armed.
                await self.sender.execute(CancelAll(market=self.market))
                await self.sender.keep_on_disconnect()
                fills.cancel()

    async def quote(self, spec: MarketSpec) -> outcomes.Effect:
        """One message sets both sides. A quote whose price has not changed keeps its place in the queue."""
        mark, tick, size = (await self.sender.ticker(self.market)).mark, spec.tick, spec.min_size
        centre = mark - tick * max(-HALF_SPREAD_TICKS, min(HALF_SPREAD_TICKS, int(self.position / size)))
        bid, ask = (Slot(centre + side * HALF_SPREAD_TICKS * tick, size) for side in (-1, 1))
        return (await self.sender.execute(Quote(Ladder(self.account, self.market, [bid], [ask])))).effect

    async def follow_fills(self, start: int) -> None:
        async for _, update in await self.sender.watch_fills(self.account, start):
            for fill in update.fills:
                if fill.market == self.market:
                    self.position += fill.size if fill.side == "buy" else -fill.size
                    print(f"filled {fill.size} at {fill.price}: position {self.position}", flush=True)


async def main() -> None:
    parser = argparse.ArgumentParser(description="A market maker for a Tidewater venue")
    parser.add_argument("--dir", type=Path, default=Path("tidewater-data"))
    parser.add_argument("--as", dest="name", default="alice")
    parser.add_argument("--account", type=int, default=0)
    parser.add_argument("--market", default="BTC-PERP")
    parser.add_argument("--rounds", type=int, default=10**12)
    args = parser.parse_args()
    # A maker wants the nearest gateways, which here are the first two.
    async with Client(dataclasses.replace(Options.from_folder(args.dir), preferred=2)) as client:
        sender = await client.login(SigningKey.read(args.dir / "secrets" / f"{args.name}.key"))
        await Maker(sender, args.account, args.market).run(args.rounds)


if __name__ == "__main__":
    # A shell starts background jobs with SIGINT ignored, and a maker must be able to stop.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main())
