"""An order id is not forgotten with its block."""

import asyncio
from decimal import Decimal

from delegate import Delegate, order


async def test_an_id_whose_block_is_gone_does_not_run_again(agent: Delegate) -> None:
    """The program that started the venue answers once every replica has discarded that block."""
    agent.grant()
    async with agent.serve() as tools:
        await tools("place", **order("old"))
        print("\ndiscard", flush=True)
        assert await asyncio.to_thread(input) == "discarded"
        await tools.refusal("orders", "unavailable", order_id="old")
        assert "history" in (await tools.refusal("place", "unavailable", **order("old")))["message"]
        assert (await tools("place", **order("new")))["status"] == "filled"
    assert agent.position() == Decimal("0.002")
