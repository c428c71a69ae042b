"""The example maker, against a real venue."""

import runpy
from decimal import Decimal as D
from pathlib import Path

from test_venue import Login, new_market, new_trader

import tidewater as tw

EXAMPLE = Path(__file__).parents[2] / "examples" / "market_maker.py"


async def test_the_maker_keeps_its_place_in_the_queue(client: tw.Client, login: Login) -> None:
    operator, market = await login("operator"), await new_market(login)
    (sender, mine), (rival, rivals), (taker, takers) = [await new_trader(client, operator) for _ in range(3)]
    maker, spec = (
        runpy.run_path(str(EXAMPLE))["Maker"](sender, mine, market),
        (await sender.markets())[market].spec,
    )
    await maker.quote(spec)
    [best] = (await sender.book(market)).bids
    await rival.execute(tw.Place(tw.Order(rivals, market, "buy", best.size, best.price)))
    await maker.quote(spec)
    await taker.execute(tw.Place(tw.Order(takers, market, "sell", best.size, best.price)))
    assert [it.size for it in (await sender.account(mine)).positions] == [D("0.01")]
