"""Times each tool through FastMCP's client, against `tidewater up --still`.

TIDEWATER=target/release/tidewater TIDEWATER_DIR=tidewater-data target/clients/mcp/bin/python tests/mcp/timing.py
"""

import asyncio
import json
import random
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from delegate import MARKET, Delegate, order

ROUNDS = 30


async def main(scratch: Path) -> None:
    agent, times, sizes = Delegate(scratch), defaultdict(list), {}
    agent.grant()
    began = time.perf_counter()
    async with agent.serve() as tools:
        listed = [it.model_dump(exclude_none=True) for it in await tools.client.list_tools()]
        print(
            f"started in {(time.perf_counter() - began) * 1000:.0f} ms, with {len(json.dumps(listed))} bytes of tools"
        )

        async def timed(name: str, tool: str, **arguments: object) -> None:
            # A model does not call in step with the venue's blocks.
            await asyncio.sleep(random.uniform(0.05, 0.1))
            began = time.perf_counter()
            sizes[name] = len(json.dumps(await tools(tool, **arguments)))
            times[name].append((time.perf_counter() - began) * 1000)

        for number in range(ROUNDS):
            await timed("place, market", "place", **order(f"market {number}"))
            await timed("place, repeated", "place", **order(f"market {number}"))
            await timed("place, post-only", "place", **order(f"bid {number}", type="post_only", price="49000"))
            for tool in ("markets", "account", "orders", "fills"):
                await timed(tool, tool)
            for tool in ("book", "candles"):
                await timed(tool, tool, market=MARKET)
            await timed("cancel", "cancel", order_id=f"bid {number}")
            await timed("close_position", "close_position", order_id=f"close {number}", market=MARKET)
    print("| tool | median, ms | slowest, ms | bytes |")
    for name, all_ms in times.items():
        print(f"| {name} | {statistics.median(all_ms):.1f} | {max(all_ms):.1f} | {sizes[name]} |")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(Path(folder)))
