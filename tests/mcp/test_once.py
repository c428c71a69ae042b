"""An order id runs once, through repeats, races, dead servers and dead gateways."""

import asyncio
import contextlib
import itertools
import os
import signal
import time
import uuid
from decimal import Decimal

from delegate import MARKET, Delegate, Tools, effect, order

LOT = Decimal("0.001")


async def test_an_id_runs_once_also_after_a_restart(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve() as tools:
        at_once = await asyncio.gather(*(tools("place", **order("a")) for _ in range(5)))
        assert sorted(it["repeated"] for it in at_once) == [False] + [True] * 4
        rests = await asyncio.gather(*(tools("place", **order("b", type="limit", price="49000")) for _ in range(5)))
        assert [it["status"] for it in rests] == ["open"] * 5
    async with agent.serve() as tools:
        again = await tools("place", **order("a"))
        assert (again["repeated"], again["status"], again["filled"]) == (True, "filled", "0.001")
        taken = await tools.refusal("place", "order_id_taken", **order("a", size="0.002"))
        assert taken["details"]["filled"] == "0.001"
        await tools.refusal("close_position", "order_id_taken", order_id="a", market=MARKET)
        assert (await tools("orders"))["total"] == 1
    assert agent.position() == LOT


async def test_a_dead_servers_order_that_arrives_late_does_not_run(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve() as tools:
        older_key = uuid.UUID(int=(time.time_ns() // 10**6 - 1) << 80 | 7 << 76 | 2 << 62)
        await tools("place", **order("a"))
        late = f"place buy 0.001 {MARKET} --max-slippage-bps 50 --label a --key {older_key}"
        assert effect(f"{late} --as {agent.name} --account {agent.account}")["reason"] == "cancelled_first"
        assert (await tools("place", **order("a")))["status"] == "filled"
    assert agent.position() == LOT


async def test_servers_that_race_run_each_id_once(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve("--trade --gateway 2") as one, agent.serve("--trade --gateway 5") as other:

        async def race(number: int) -> None:
            call = order(str(number))
            first = asyncio.create_task(one.insist("place", **call))
            await asyncio.sleep(number / 1000)
            second = await other.insist("place", **call)
            assert sorted([(await first)["repeated"], second["repeated"]]) == [False, True]

        for number in range(60):
            await race(number)
    assert agent.position() == 60 * LOT


async def test_a_server_that_loses_a_race_leaves_the_order_on_the_book(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve("--trade --gateway 2") as one, agent.serve("--trade --gateway 5") as other:

        async def race(number: int) -> None:
            call = order(str(number), type="post_only", price="49000")
            first = asyncio.create_task(one.insist("place", **call))
            await asyncio.sleep(number / 1000)
            await asyncio.gather(first, other.insist("place", **call))

        for number in range(30):
            await race(number)
        pages = [await one("orders", **it) for it in ({}, {"skip": 20}, {"limit": 200})]
        assert [len(it["orders"]) for it in pages] == [20, 10, 30]
        assert pages[0]["orders"] + pages[1]["orders"] == pages[2]["orders"]


async def test_a_repeat_that_waits_is_stopped_by_a_later_cancel(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve() as tools:
        for tool, arguments in (("cancel", {"order_id": "cancel"}), ("cancel_all", {})):
            places = [tools.result("place", **order(tool)) for _ in range(2)]
            first, second, _ = await asyncio.gather(*places, tools(tool, **arguments))
            assert second.get("error") == "cancelled_first" or (second["repeated"] and not first["repeated"])


async def test_an_id_stays_used_when_the_grant_moves_or_widens(agent: Delegate) -> None:
    agent.grant()
    async with agent.serve() as tools:
        await tools("place", **order("a"))
        effect(f"revoke {agent.sender} --account {agent.account}")
        agent.account = effect("add-account")["account"]
        effect(f"transfer 100000 {agent.account}")
        assert effect("operator list-market OTHER-PERP 100 --tick 1 --lot 1")["type"] == "listed"
        agent.grant("--max-loss 10000 --markets OTHER-PERP")
        await tools.refusal("place", "not_authorised", **order("b"))
        agent.grant()
        assert (await tools("place", **order("a"))).items() >= {"repeated": True, "status": "filled"}.items()
        assert (await tools.refusal("place", "not_authorised", **order("b")))["details"]["repeated"]
    assert agent.position() == 0


async def test_a_server_that_is_killed_at_any_moment_runs_the_id_once(agent: Delegate) -> None:
    agent.grant()
    for number in range(8):
        # The client reports the death of its server in several ways.
        with contextlib.suppress(Exception):
            async with agent.serve() as tools:
                began = time.monotonic()
                await tools("place", **order(f"timed {number}", type="immediate_or_cancel", price="49000"))
                after_s = (time.monotonic() - began) * number / 7
                asyncio.get_running_loop().call_later(after_s, os.kill, tools.pid, signal.SIGKILL)
                await asyncio.gather(tools("place", **order(str(number))), asyncio.sleep(after_s + 0.01))
        async with agent.serve() as tools:
            await tools("orders", order_id=f"timed {number}")
            assert (await tools.insist("place", **order(str(number))))["status"] == "filled"
    assert agent.position() == 8 * LOT


async def test_every_id_runs_once_while_its_gateway_is_killed(agent: Delegate) -> None:
    """The program that started the venue kills a gateway when it reads the request."""
    agent.grant()
    calls = []
    for gateway in range(2):
        async with agent.serve(f"--trade --gateway {gateway}") as tools:
            dead = asyncio.Event()

            async def keep_buying(name: str, dead: asyncio.Event = dead, tools: Tools = tools) -> None:
                for number in itertools.count():
                    was_dead = dead.is_set()
                    calls.append(call := order(f"{name} {number}"))
                    assert (await tools.insist("place", **call))["status"] == "filled"
                    if was_dead:
                        return

            await tools("account")
            buyers = asyncio.gather(*(keep_buying(f"{gateway} {it}") for it in range(8)))
            await asyncio.sleep(0.3)
            print(f"\nkill gateway {gateway}", flush=True)
            assert await asyncio.to_thread(input) == "killed"
            dead.set()
            await buyers
            assert all([(await tools.insist("place", **it))["repeated"] for it in calls])
    assert agent.position() == len(calls) * LOT
