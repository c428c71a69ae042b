"""Cancels of chains, as a second client of the same key sees them."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from test_venue import new_trader

from tidewater import Cancel, Client, KeyReused, Options, Order, Place, Replace, Sender, SigningKey, outcomes
from tidewater.actions import CancelMany, Grant, OrderName

BID = Order(1, "BTC-PERP", "buy", Decimal("0.002"), Decimal(40_000), "post_only")


async def test_another_client_is_told_of_the_whole_cancel_and_can_send_it_again(
    login: Callable[[str], Awaitable[Sender]], folder: Path
) -> None:
    maker = await login("bob")
    async with Client(replace(Options.from_folder(folder), patience_s=60)) as client:
        other = await client.login(SigningKey.read(folder / "secrets" / "bob.key"))
        for pause_ms in range(12):
            newest = await maker.submit(Place(BID))
            await newest
            chain = {newest.key}
            for _ in range(1 + pause_ms % 3):
                newest = await maker.submit(Replace(newest.key, BID))
                chain.add(newest.key)
            await asyncio.sleep(pause_ms / 1000)
            cancel = await maker.submit(Cancel(newest.key))
            outcome, link = await cancel, await newest
            is_placed = isinstance(link.effect, outcomes.Placed)
            left = (BID.market, BID.size) if is_placed else (None, Decimal(0))
            assert outcome.effect == outcomes.Cancelled(*left)

            assert await (await other.submit(Cancel(newest.key), key=cancel.key)) == outcome
            assert not chain & {it.order.key for it in await other.open_orders(BID.account)}
        assert isinstance(await (await other.submit(Cancel(cancel.key), key=newest.key)).fate(), KeyReused)


async def test_a_resend_is_never_told_that_an_agents_placed_link_did_not_run(
    client: Client, login: Callable[[str], Awaitable[Sender]]
) -> None:
    operator = await login("operator")
    (owner, account), (agent, _) = [await new_trader(client, operator) for _ in range(2)]
    await owner.execute(Grant(account, agent.id))
    await owner.account(account)
    link = await agent.submit(Place(Order(account, BID.market, "buy", BID.size, BID.price)))
    assert isinstance((await link).effect, outcomes.Placed)
    # What a client of both keys sends while that link is on its way.
    cancel = await owner.submit(CancelMany([OrderName(agent.id, link.key)]))
    outcome = await cancel
    assert await (await owner.submit(Cancel(link.key), key=cancel.key)) == outcome
