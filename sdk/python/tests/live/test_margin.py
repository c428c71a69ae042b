"""Leverage, isolated margin and tiers, against a real venue."""

from decimal import Decimal as D

from test_venue import Login, effect, new_market, new_trader

import tidewater as tw
from tidewater import actions, outcomes, streams


async def test_an_isolated_position_gets_margin_and_gives_it_back(client: tw.Client, login: Login) -> None:
    operator = await login("operator")
    (ann, hers), (bob, his) = [await new_trader(client, operator) for _ in range(2)]
    market, feed = await new_market(login), await ann.watch_account(hers)
    await operator.execute(actions.SetTiers(market, [actions.Tier(D(3), 2)]))
    await operator.execute(actions.SetFees(ann.id, actions.FeeRates(0, 0)))
    await ann.execute(actions.GrantSupervisor(hers, bob.id))
    assert [grant.supervisor for grant in (await ann.account(hers)).grants] == [True]
    assert await bob.fees(hers) == actions.FeeRates(0, 0)

    refused = await effect(ann, tw.SetLeverage(hers, market, 999, isolated=True))
    assert isinstance(refused, outcomes.Rejected)
    assert refused.reason == "bad_leverage"
    await ann.execute(tw.SetLeverage(hers, market, 5, isolated=True))
    await bob.execute(tw.Place(tw.Order(his, market, "sell", D(4), D(100))))
    for _ in range(2):
        await ann.execute(tw.Place(tw.Order(hers, market, "buy", D(2), D(100))))
    await ann.execute(tw.MoveMargin(hers, market, D(50)))
    (held,) = (await ann.margin(hers)).positions
    assert (held.entry_price, held.leverage, held.isolated_margin, held.liquidation_price) == (
        100,
        2,
        250,
        50,
    )

    await operator.execute(actions.ReduceOnly(market))
    listed = (await ann.markets())[market]
    assert (listed.reduce_only, listed.tiers) == (True, [actions.Tier(D(3), 2)])
    await bob.execute(tw.Place(tw.Order(his, market, "buy", D(4), D(100))))
    await ann.execute(tw.Place(tw.Order(hers, market, "sell", D(4), D(100))))
    moves: list[D] = []
    async for _, update in feed:
        moves += [it.moved for it in update.records if isinstance(it, streams.IsolatedMargin)]
        if len(moves) >= 4:
            break
    assert moves == [40, 160, 50, -250]
