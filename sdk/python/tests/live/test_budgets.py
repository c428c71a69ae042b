"""An agent under a budget, against a real venue."""

from decimal import Decimal as D

from test_venue import Login, effect, new_market, new_trader

import tidewater as tw
from tidewater import actions, outcomes, streams


async def test_a_budget_is_read_breached_lifted_and_revoked(client: tw.Client, login: Login) -> None:
    operator, oracle = await login("operator"), await login("oracle")
    (owner, mine), (maker, theirs) = [await new_trader(client, operator) for _ in range(2)]
    market, key = await new_market(login), tw.SigningKey.generate()
    await owner.execute(key.mint(owner.id))
    agent, feed = await client.login(key), await owner.watch_account(mine)

    async def buy(size: int, price: int) -> outcomes.Effect:
        await maker.execute(tw.Place(tw.Order(theirs, market, "sell", D(size), D(price))))
        return await effect(agent, tw.Place(tw.Order(mine, market, "buy", D(size), D(price))))

    async def bid(price: int) -> None:
        await maker.execute(tw.CancelAll())
        await maker.execute(tw.Place(tw.Order(theirs, market, "buy", D(10), D(price))))

    async def next_record(kind: type[streams.Record]) -> streams.Record:
        return await anext(it async for _, update in feed for it in update.records if isinstance(it, kind))

    budget = tw.Budget(max_total_value=D("2E+3"), max_loss=D(10))
    assert await effect(owner, tw.Grant(mine, agent.id, (market,), budget=budget)) == outcomes.Done()
    assert await buy(10, 100) == outcomes.Placed(market, D(10), D(0))
    assert getattr(await buy(11, 100), "reason", None) == "total_value"
    assert getattr(await effect(agent, tw.SetLeverage(mine, market, 2, False)), "reason", None) == (
        "leverage_not_granted"
    )
    [grant] = await owner.grants(mine)
    assert (grant.budget, grant.total_value, grant.loss) == (tw.Budget(D(2000), D(10), "close", 100), 1000, 0)
    assert await agent.own_grants() == [grant]

    await bid(99)
    await oracle.execute(actions.Prices({market: D(99)}))
    breach = await next_record(streams.Breach)
    assert isinstance(breach, streams.Breach)
    assert (breach.breach.agent, breach.breach.loss) == (agent.id, 10)
    assert (await owner.grants(mine))[0].breach == breach.breach
    assert [it.size for it in (await owner.account(mine)).positions if it.size] == []
    await maker.execute(tw.CancelAll())
    assert getattr(await buy(1, 99), "reason", None) == "loss_limit"

    assert await effect(owner, tw.LiftBreach(mine, agent.id)) == outcomes.Done()
    for ending, who in (tw.ClosePositions(mine), None), (tw.Revoke(mine, agent.id, tw.Close()), agent.id):
        await maker.execute(tw.CancelAll())
        assert await buy(3, 99) == outcomes.Placed(market, D(3), D(0))
        await bid(99)
        feed = await owner.watch_account(mine)
        await owner.execute(ending)
        assert await next_record(streams.Closed) == streams.Closed(mine, market, who, D(3), D(0))
    assert await agent.own_grants() == []


async def test_a_sender_sees_what_is_left_of_its_share(login: Login) -> None:
    for it in (await (await login("bob")).usage()).classes:
        assert 0 < it.left_per_s == it.share_per_s - it.offered_per_s
