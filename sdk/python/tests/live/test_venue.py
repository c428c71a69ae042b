"""Every action, query and stream of the SDK, and the served OpenAPI description, against a real venue."""

import asyncio
import json
import os
import re
import sys
from collections.abc import Awaitable, Callable
from decimal import Decimal as D
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import jsonschema
import openapi_spec_validator
import pytest

import tidewater as tw
from tidewater import actions, outcomes, streams

Login = Callable[[str], Awaitable[tw.Sender]]


async def effect(sender: tw.Sender, action: actions.Action) -> outcomes.Effect:
    return (await sender.execute(action)).effect


async def new_trader(client: tw.Client, operator: tw.Sender) -> tuple[tw.Sender, int]:
    key = tw.SigningKey.generate()
    await operator.execute(actions.Onboard(key.public_key))
    trader = await client.login(key)
    opened = await effect(operator, actions.OpenAccount(trader.id, D(1_000_000)))
    assert isinstance(opened, outcomes.Opened)
    return trader, opened.account


async def new_market(login: Login) -> str:
    spec = actions.MarketSpec(
        f"T{os.urandom(4).hex().upper()}", D("0.5"), D("0.01"), D("0.01"), 1000, 20, 0, 0, D(100)
    )
    await open_market(login, spec)
    return spec.symbol


async def open_market(login: Login, spec: actions.MarketSpec) -> None:
    assert isinstance(await effect(await login("operator"), actions.ListMarket(spec)), outcomes.Listed)
    await (await login("oracle")).execute(actions.Prices({spec.symbol: spec.first_price}))


async def test_a_trade_shows_in_every_query_and_stream(client: tw.Client, login: Login) -> None:
    operator = await login("operator")
    (maker, mine), (taker, theirs) = [await new_trader(client, operator) for _ in range(2)]
    market = await new_market(login)
    book, trades = await maker.watch_book(market), await maker.watch_trades(market)
    account, blocks = await maker.watch_account(mine), await operator.watch_blocks()
    assert isinstance((await anext(book))[1], streams.BookSnapshot)

    first = await maker.submit(tw.Place(tw.Order(mine, market, "buy", D(1), D("99"), "post_only")))
    assert (await first).effect == outcomes.Placed(market, D(0), D(1))
    quote = await maker.submit(tw.Replace(first.key, tw.Order(mine, market, "buy", D(1), D("99.5"))))
    await quote
    hit = tw.Order(theirs, market, "sell", D("0.25"), time_in_force="market", max_slippage_bps=100)
    traded = await taker.execute(tw.Place(hit))
    assert traded.effect == outcomes.Placed(market, D("0.25"), D(0))

    async def at_the_trade(subscription: tw.Subscription[Any]) -> Any:
        with subscription:
            return await anext(update async for height, update in subscription if height == traded.height)

    assert (await at_the_trade(book)).levels == [streams.Quantity("buy", D("99.5"), D("0.75"))]
    assert (await at_the_trade(trades)).trades == [streams.Quantity("sell", D("99.5"), D("0.25"))]
    fill = (await at_the_trade(account)).records[0].fill
    assert (fill.maker.order.key, fill.taker) == (quote.key, None)
    block = (await at_the_trade(blocks)).block
    assert block == await operator.block(traded.height)
    assert block.header == (await at_the_trade(await maker.watch_headers(traded.height))).header
    assert block.header == await maker.header(traded.height)

    assert [at.fill for at in (await maker.fills(mine, traded.height))[0]] == [fill]
    (row,) = (await maker.fill_history(mine, newest_first=True, limit=1)).rows
    assert (row.price, row.size, row.maker, row.profit) == (fill.price, fill.size, True, D(0))
    assert row.order in [placed.name for placed in (await maker.order_history(mine)).rows if placed.filled]
    assert row.order
    assert len((await maker.certificate(row.order.key)).certificate.replicas) == 4
    lines = (await maker.ledger(mine)).rows
    assert sum(line.amount for line in lines) == (await maker.account(mine)).balance
    assert (await maker.account(mine)).positions[0].cost == D("24.875")
    assert (
        (await maker.book(market)).bids[0].size == (await maker.open_orders(mine))[0].remaining == D("0.75")
    )
    assert await maker.fate(quote.key) == outcomes.Ran(await quote)
    assert await effect(maker, tw.Cancel(quote.key)) == outcomes.Cancelled(market, D("0.75"))
    with pytest.raises(tw.QueryFailed, match="may not read"):
        await taker.account(mine)
    with pytest.raises(tw.QueryFailed, match="may not read"):
        await anext(await taker.watch_account(mine))


async def test_a_key_runs_once(client: tw.Client, login: Login) -> None:
    trader, account = await new_trader(client, await login("operator"))
    withdrawal = actions.Withdraw(account, amount=D("0.5"))
    first = await trader.submit(withdrawal)
    assert await first == await (await trader.submit(withdrawal, key=first.key))
    with pytest.raises(tw.KeyReused):
        await (await trader.submit(actions.Withdraw(account, amount=D(1)), key=first.key))
    assert (await trader.account(account)).balance == D("999999.5")


async def test_an_agent_rests_more_than_a_page_of_orders_and_is_revoked(
    client: tw.Client, login: Login
) -> None:
    operator, key = await login("operator"), tw.SigningKey.generate()
    (owner, account), market = await new_trader(client, operator), await new_market(login)
    await owner.execute(key.mint(owner.id))
    agent = await client.login(key)
    assert agent.holder == owner.id
    await owner.execute(tw.Grant(account, agent.id, (market,)))
    await agent.execute_all([tw.Place(tw.Order(account, market, "buy", D("0.01"), D(90)))] * 3000)
    assert len({it.order.key for it in await owner.open_orders(account)}) == 3000
    assert await effect(owner, tw.Revoke(account, agent.id)) == outcomes.Swept(3000)


async def test_a_customer_is_enrolled_and_outlives_its_retired_key(client: tw.Client, login: Login) -> None:
    operator, key, minted = await login("operator"), tw.SigningKey.generate(), tw.SigningKey.generate()
    enrol = actions.Admin("enrol", public_key=key.public_key, weight=1, deposit=D("1E+3"), reference="py")
    opened = await effect(operator, enrol)
    assert isinstance(opened, outcomes.Opened)
    owner = await client.login(key)
    lift = actions.Admin("restrict", holder=owner.id, per_second=None)
    assert await effect(operator, lift) == outcomes.Done()

    await owner.execute(minted.mint(owner.id))
    agent = await client.login(minted)
    assert await effect(owner, actions.RetireKey(agent.id)) == outcomes.Swept(0)
    with pytest.raises(tw.QueryFailed):
        async with asyncio.timeout(60):
            while True:
                await agent.policy()
    assert (await owner.account(opened.account)).balance == 1000


async def test_the_operator_and_the_oracle(client: tw.Client, login: Login) -> None:
    operator = await login("operator")
    (trader, account), market = await new_trader(client, operator), await new_market(login)
    policy = await trader.policy()
    for action in (
        actions.Deposit(account, amount=D(1)),
        actions.FundInsurance(amount=D(1)),
        actions.Halt(market),
        actions.Resume(market),
        actions.SetWeight(trader.holder, 2),
        actions.SetCapacity(policy.capacity),
        actions.SetBudgets(policy.budgets),
    ):
        assert await effect(operator, action) == outcomes.Done()
    await (await login("oracle")).execute(actions.Prices({market: D("100.5")}))
    assert (await trader.markets())[market].mark == D("100.5")
    assert tw.views.Weight(trader.holder, 2) in (await trader.policy()).weights
    assert (await trader.share()).cancel > 0
    assert (await trader.usage()).classes[1].cost_percent == 100


async def test_mistakes_are_named(client: tw.Client, login: Login) -> None:
    alice = await login("alice")
    with pytest.raises(tw.Refused, match="BTC-PERP's tick, 1"):
        await alice.execute(tw.Place(tw.Order(0, "BTC-PERP", "buy", D(1), D("49000.5"))))
    with pytest.raises(tw.Refused, match="-1"):
        await alice.execute(tw.CancelAll(account=-1))
    with pytest.raises(tw.QueryFailed, match="no market"):
        await alice.book("NONE")
    with pytest.raises(tw.LoginFailed, match="not registered"):
        await client.login(tw.SigningKey.generate())


async def test_the_readme_runs(folder: Path) -> None:
    code = (Path(__file__).parents[2] / "README.md").read_text().split("```python")[1].split("```")[0]
    code = code.replace("tidewater-data", str(folder))
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", code, stdout=asyncio.subprocess.PIPE)
    assert b"size=Decimal('0.1')" in (await process.communicate())[0]


def test_every_route_answers_as_the_openapi_description_says(folder: Path) -> None:
    options = tw.Options.from_folder(folder)
    connection = HTTPSConnection(options.gateways[0], context=options.tls_context())
    connection.request("GET", "/v1/openapi.json")
    description = json.load(connection.getresponse())
    # Validating can outlast an idle connection. The next request opens another.
    connection.close()
    openapi_spec_validator.validate(description)
    untried = set(description["paths"])
    headers: dict[str, str] = {}

    def check(value: object, declared: Any) -> None:
        schema = declared["content"]["application/json"]["schema"]
        jsonschema.validate(value, {**schema, "components": description["components"]})

    def call(
        route: str, status: int = 200, body: object = None, query: str = "", **parameters: object
    ) -> Any:
        ((method, operation),) = description["paths"][route].items()
        assert set(re.findall("{(.*?)}", route)) <= {it["name"] for it in operation.get("parameters", [])}
        if body:
            check(body, operation["requestBody"])
        text = json.dumps(body) if body else None
        connection.request(method.upper(), route.format(**parameters) + query, text, headers)
        response = connection.getresponse()
        answer = json.load(response)
        assert response.status == status, answer
        check(answer, operation["responses"].get(str(status), operation["responses"]["default"]))
        untried.discard(route)
        return answer

    key, hello = tw.SigningKey.read(folder / "secrets/operator.key"), call("/v1/challenge")
    call("/v1/markets")
    call("/v1/share", 401)
    certificate = connection.sock.getpeercert(binary_form=True)
    assert certificate
    signed = {"challenge": hello["challenge"], "signature": key.sign_login(hello["challenge"], certificate)}
    headers["Authorization"] = (
        "Bearer " + call("/v1/login", body={"public_key": key.public_key, **signed})["token"]
    )
    stamp = f"{hello['time_ms']:012x}"
    fresh = f"{stamp[:8]}-{stamp[8:]}-7000-8000-000000000000"
    call("/v1/actions", body={"key": fresh, "action": {"type": "fund_insurance", "amount": "1"}})
    call("/v1/actions", 409, {"key": fresh, "action": {"type": "fund_insurance", "amount": "2"}})
    call("/v1/actions", 400, {"key": fresh, "action": {"type": "halt", "market": "NONE"}})
    call("/v1/accounts/{account}/fills", query="?from=1", account=0)
    call("/v1/ws", 400)
    places: dict[str, Any] = {"market": "BTC-PERP", "account": 0, "height": hello["height"]}
    for route in sorted(untried):
        call(route, key=fresh, public_key=key.public_key, number=1, **places)
    connection.close()
