"""The feeds of an account's fills and margin, against a real venue."""

from decimal import Decimal as D

import pytest
from test_venue import Login, new_market, new_trader

import tidewater as tw


async def test_fills_and_positions_come_as_the_queries_show_them(client: tw.Client, login: Login) -> None:
    operator = await login("operator")
    (ann, hers), (bob, his) = [await new_trader(client, operator) for _ in range(2)]
    market = await new_market(login)
    fills, margin = await ann.watch_fills(hers), await ann.watch_margin(hers)
    assert (await anext(margin))[1].margin.positions == []

    await bob.execute(tw.Place(tw.Order(his, market, "sell", D(4), D(100))))
    for size in (1, 2):
        await ann.execute(tw.Place(tw.Order(hers, market, "buy", D(size), D(100))))
    heard = (await anext(fills))[1].fills
    while len(heard) < 2:
        heard += (await anext(fills))[1].fills
    assert [(it.side, it.size) for it in heard] == [("buy", 1), ("buy", 2)]
    assert heard == (await ann.fill_history(hers)).rows
    while [it.size for it in (await anext(margin))[1].margin.positions] != [3]:
        pass

    with pytest.raises(tw.QueryFailed):
        await anext(await bob.watch_margin(hers))
    with pytest.raises(tw.QueryFailed):
        await anext(await bob.watch_fills(hers))
