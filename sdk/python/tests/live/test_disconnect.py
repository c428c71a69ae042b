import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace
from decimal import Decimal
from pathlib import Path

from tidewater import Client, Options, Order, Place, Sender, SigningKey, outcomes

BID = Order(1, "BTC-PERP", "buy", Decimal("0.002"), Decimal(40_000), "post_only")


async def test_another_client_keeps_no_dead_ones_switch_from_firing(
    login: Callable[[str], Awaitable[Sender]], folder: Path
) -> None:
    living = await login("bob")
    async with Client(replace(Options.from_folder(folder), patience_s=60)) as client:
        dying = await client.login(SigningKey.read(folder / "secrets" / "bob.key"))
        for sender in (dying, living):
            await sender.cancel_on_disconnect(14)
            assert isinstance((await sender.execute(Place(BID))).effect, outcomes.Placed)
        assert len(await living.open_orders(BID.account)) >= 2
    async with asyncio.timeout(120):
        while await living.open_orders(BID.account):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    await living.keep_on_disconnect()


async def test_a_client_that_armed_nothing_disarms_no_dead_ones_switch(folder: Path) -> None:
    options, key = (
        replace(Options.from_folder(folder), patience_s=60),
        SigningKey.read(folder / "secrets" / "bob.key"),
    )
    async with Client(options) as client:
        living = await client.login(key)
        async with Client(options) as other:
            dying = await other.login(key)
            await dying.cancel_on_disconnect(14)
            assert isinstance((await dying.execute(Place(BID))).effect, outcomes.Placed)
        await living.keep_on_disconnect()
        async with asyncio.timeout(120):
            while await living.open_orders(BID.account):  # noqa: ASYNC110
                await asyncio.sleep(0.1)
