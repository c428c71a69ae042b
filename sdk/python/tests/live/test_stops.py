"""Stops, against a real venue."""

from decimal import Decimal as D

import pytest
from test_venue import Login, effect, new_market, new_trader

import tidewater as tw
from tidewater import actions, outcomes, streams


async def test_a_bracket_closes_its_position_and_shows_in_the_past(client: tw.Client, login: Login) -> None:
    operator, oracle = await login("operator"), await login("oracle")
    (trader, mine), (maker, theirs) = [await new_trader(client, operator) for _ in range(2)]
    market, feed = await new_market(login), await trader.watch_account(mine)

    def exit_at(trigger: tw.Trigger, reduce_only: bool = True) -> tw.Place:
        return tw.Place(
            tw.Order(mine, market, "sell", D(2), None, "market", 500, reduce_only, trigger=trigger)
        )

    entry = await trader.submit(tw.Place(tw.Order(mine, market, "buy", D(2), D(100))))
    loss = await trader.submit(exit_at(tw.Trigger("stop", D(99), entry=entry.key)))
    profit = await trader.submit(exit_at(tw.Trigger("take_profit", D(110), entry=entry.key, pair=loss.key)))
    assert [type((await it).effect) for it in (entry, loss, profit)] == [
        outcomes.Placed,
        outcomes.Done,
        outcomes.Done,
    ]
    assert [it.awaits_entry for it in await trader.stops(mine)] == [True, True]
    with pytest.raises(tw.Refused, match="must be reduce-only"):
        await trader.execute(exit_at(tw.Trigger("stop", D(99), entry=entry.key), reduce_only=False))

    await maker.execute(tw.Place(tw.Order(theirs, market, "sell", D(2), D(100))))
    await maker.execute(tw.Place(tw.Order(theirs, market, "buy", D(2), D(98))))
    passed = await effect(trader, exit_at(tw.Trigger("stop", D(101))))
    assert isinstance(passed, outcomes.Rejected) and passed.reason == "trigger_reached"
    await oracle.execute(actions.Prices({market: D(99)}))
    async for _, update in feed:
        if fired := [it for it in update.records if isinstance(it, streams.Fired)]:
            assert [(it.name.key, it.effect) for it in fired] == [
                (loss.key, outcomes.Placed(market, D(2), D(0)))
            ]
            break
    # An outcome makes the reads that follow it wait for its block.
    await trader.execute(actions.Withdraw(account=mine, amount=D(1)))
    assert await trader.stops(mine) == [] and (await trader.account(mine)).positions == []
    past = {it.name.key: it for it in (await trader.order_history(mine)).rows}
    assert (past[loss.key].status.type, past[loss.key].filled) == ("filled", 2)
    assert past[profit.key].status.cause == streams.Cause("pair")
    assert past[loss.key].order == exit_at(tw.Trigger("stop", D(99), entry=entry.key)).order
