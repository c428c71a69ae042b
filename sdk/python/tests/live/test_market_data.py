from collections.abc import Awaitable, Callable
from decimal import Decimal

import pytest

import tidewater as tw
from tidewater import Client, Order, Place, Sender, outcomes
from tidewater.actions import ListMarket, MarketSpec, Prices, Side
from tidewater.views import Level

Login = Callable[[str], Awaitable[Sender]]
MARKET, ONE = "SEEN", Decimal(1)


def order(account: int, side: Side, size: int, price: int, label: str | None = None) -> Order:
    return Order(account, MARKET, side, Decimal(size), Decimal(price), label=label)


async def test_the_public_sees_what_labelled_orders_trade(client: Client, login: Login) -> None:
    operator, alice, bob = [await login(name) for name in ("operator", "alice", "bob")]
    await operator.execute(ListMarket(MarketSpec(MARKET, ONE, ONE, ONE, 1000, 20, 0, 1000, Decimal(100))))
    await (await login("oracle")).execute(Prices({MARKET: Decimal(100)}))
    public = client.public()
    with pytest.raises(tw.QueryFailed):
        await public.account(0)

    first = await alice.submit(Place(order(0, "sell", 1, 102, "near")))
    await alice.execute(tw.Replace(first.key, order(0, "sell", 1, 101)))
    await alice.execute(Place(order(0, "sell", 5, 104, "far")))
    labels = {it.label: it.price for it in await alice.open_orders(0) if it.market == MARKET}
    assert labels == {"near": 101, "far": 104}

    with await public.watch_tickers(MARKET) as tickers:
        assert (await anext(tickers))[1].tickers[0].ask == Level(Decimal(101), ONE)
        take = await bob.submit(action := Place(order(1, "buy", 2, 104)))
        traded = outcomes.Details(Decimal("102.5"), Decimal(205), Decimal("0.205"))
        assert (await take).details == traded
        assert (await (await bob.submit(action, key=take.key))).details == traded
        async for _, update in tickers:
            if update.tickers and update.tickers[0].open_interest == 2:
                break

    assert [trade.price for trade in (await public.trades(MARKET)).rows] == [104, 101]
    day = (await public.days())[MARKET]
    assert list(map(int, (day.open, day.close, day.volume, day.turnover))) == [101, 104, 2, 205]
    assert [candle.volume for candle in await public.candles(MARKET, "1h")] == [2]
    await alice.execute(Place(order(0, "buy", 2, 99, "far")))
    await bob.execute(Place(order(1, "sell", 2, 99)))
    assert (await alice.execute(tw.CancelLabel("far"))).effect == outcomes.Swept(1)


async def test_an_owner_opens_an_account_and_funds_it(login: Login) -> None:
    bob = await login("bob")
    opened = (await bob.execute(tw.AddAccount())).effect
    assert isinstance(opened, outcomes.Opened)
    assert (await bob.execute(tw.Transfer(1, opened.account, Decimal(7)))).effect == outcomes.Done()
    assert {it.id: it.balance for it in await bob.accounts()}[opened.account] == 7
    short = await bob.execute(tw.Transfer(opened.account, 1, Decimal(10)))
    assert short.details == outcomes.Details(margin_lacking=Decimal(3))
    await bob.execute(tw.Transfer(opened.account, 1, Decimal(7)))
