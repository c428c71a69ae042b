"""Prices, the ledger and the operator's controls, against a real venue."""

import os
from decimal import Decimal as D

from test_venue import Login, effect, new_market, new_trader, open_market

import tidewater as tw
from tidewater import actions, outcomes, streams


async def test_a_bad_price_is_named_and_stops_no_other(login: Login) -> None:
    oracle = await login("oracle")
    good, bad = [await new_market(login) for _ in range(2)]
    cases = [({good: D(101), bad: D("100.3")}, bad), ({good: D("100.5"), "UNLISTED": D(1)}, "UNLISTED")]
    for prices, named in cases:
        priced = await effect(oracle, actions.Prices(prices))
        assert isinstance(priced, outcomes.PartlyPriced)
        assert (priced.refused, priced.market) == (1, named)
        assert (await oracle.markets())[good].mark == prices[good]


async def test_a_market_is_stopped_changed_and_settled(client: tw.Client, login: Login) -> None:
    operator = await login("operator")
    (maker, mine), (taker, theirs) = [await new_trader(client, operator) for _ in range(2)]
    market, feed = await new_market(login), await maker.watch_account(mine)

    await operator.execute(actions.StopTrading())
    assert (await maker.status()).stopped
    await operator.execute(actions.StartTrading())
    await operator.execute(actions.Reopen())
    await operator.execute(actions.SetTerms(market, actions.Terms(max_open_interest=D("5e3"))))
    assert (await maker.risk())[market].max_open_interest == 5000

    await maker.execute(tw.Place(tw.Order(mine, market, "buy", D(2), D(100))))
    await taker.execute(tw.Place(tw.Order(theirs, market, "sell", D(2), D(100))))
    await operator.execute(actions.Delist(market, D(103)))
    async for _, update in feed:
        changes = [record for record in update.records if isinstance(record, streams.Balance)]
        if settled := [change for change in changes if change.cause.type == "settlement"]:
            assert (settled[0].amount, settled[0].balance) == (D(6), (await maker.account(mine)).balance)
            break


async def test_a_market_may_have_a_tiny_tick_and_any_script(client: tw.Client, login: Login) -> None:
    operator, symbol, price = await login("operator"), f"币安人生-{os.urandom(2).hex()}", D("9E-7")
    (maker, mine), (taker, theirs) = [await new_trader(client, operator) for _ in range(2)]
    spec = actions.MarketSpec(symbol, D("1E-7"), D(100), D(100), 1000, 20, 0, 0, price)
    await open_market(login, spec)

    await maker.execute(tw.Place(tw.Order(mine, symbol, "buy", D(1_000_000), price)))
    await taker.execute(tw.Place(tw.Order(theirs, symbol, "sell", D(500_000), price)))
    assert (await maker.book(symbol)).bids[0].price == price
    assert (await maker.account(mine)).positions[0].cost == D("0.45")
