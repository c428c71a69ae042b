"""Makes the `rules-3-` folders beside this file with the binary of release 0.3.0. See README.md."""

import asyncio

from record import ALICE, BOB, order, place, record, run
from record_rules_2 import RulesTwo, rest_asks, too_large_a_take

from audit.client.keys import OPERATOR, ORACLE, Signer
from audit.client.wire import Value, variant


class RulesThree(RulesTwo):
    async def furnish(self) -> None:
        """Gives alice a mass quote and a labelled order, and has a third account liquidated."""
        ladder = Value(account=0, market=2, bids=[(19_100, 3), (19_050, 4)], asks=[], cancels_only=False)
        await self.do(ALICE, variant("Quote", ladder))
        placement = Value(order=order(0, 2, "Buy", 19_200, 2, "PostOnly"), after=None, deadline=None)
        await self.do(ALICE, variant("PlaceLabelled", Value(placement=placement, label="kept")))

        await self.login(Signer(bytes.fromhex((self.folder / "secrets/oracle.key").read_text())))
        terms = {"min_size": 1, "band_bps": 1_000, "max_leverage": 10, "maker_fee_ppm": 0, "taker_fee_ppm": 0}
        spec = Value(symbol="FALL", tick_micros=10_000, lot_micros=1_000_000, price=10_000, **terms)
        market = (await self.do(OPERATOR, variant("Operate", variant("ListMarket", spec)))).market
        thin = (await self.operate("OpenAccount", owner=BOB, deposit=105_000_000)).account
        await self.do(ORACLE, variant("Prices", [(market, 10_000)]))
        await self.do(ALICE, place(0, market, "Sell", 10_000, 10, "PostOnly"))
        await self.do(BOB, place(thin, market, "Buy", 10_000, 10, "ImmediateOrCancel"))
        await self.do(ALICE, place(0, market, "Buy", 9_350, 10, "PostOnly"))
        await self.do(ORACLE, variant("Prices", [(market, 9_400)]))
        # Nothing is liquidated in the first 2 s of trading.
        await asyncio.sleep(3)


async def leave_takes_waiting(venue: RulesThree) -> None:
    await venue.start()
    await rest_asks(venue)
    venue.given.clear()
    takes = [venue.send(ALICE, too_large_a_take()) for _ in range(400)]
    await takes[20]
    venue.kill("")
    await venue.save("rules-3-waiting")


if __name__ == "__main__":
    run(RulesThree, leave_takes_waiting)
    run(RulesThree, lambda venue: record(venue, "rules-3-"))
