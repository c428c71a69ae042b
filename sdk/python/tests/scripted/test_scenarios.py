"""Plays the scenarios that every SDK must pass. `sdk/scenarios/README.md` explains their verbs."""

import asyncio
import contextlib
import json
import re
import time
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple
from uuid import UUID

import msgspec
import pytest
from gateway import HEIGHT, Json, Peer, Venue, two_gateways
from websockets import ConnectionClosed

import tidewater as tw

FOLDER = Path(__file__).parents[3] / "scenarios"
SCENARIOS = dict(
    scenario.split("\n", 1) for file in FOLDER.glob("*.txt") for scenario in file.read_text().split("== ")[1:]
)
LONGEST_WAIT_S = 5
FAILURES = {tw.Expired: "expired", tw.KeyReused: "key_reused", tw.FateUnknown: "unknown"}
FAILURES |= {tw.Refused: "refused", tw.QueryFailed: "query", tw.Unreachable: "unreachable"}


def fits(pattern: Any, value: Any) -> bool:
    match pattern, value:
        case {"not": other}, _:
            return not fits(other, value)
        case {"below": bound}, str():
            return bool(value < bound)
        case dict(), dict():
            return all(fits(it, value.get(name)) for name, it in pattern.items())
        case list(), list():
            return len(pattern) == len(value) and all(map(fits, pattern, value))
    return bool(pattern == value)


def shown(result: Any) -> Any:
    if isinstance(result, list):
        return [shown(it) for it in result]
    if isinstance(result, tw.TidewaterError):
        problem = getattr(result, "problem", None)
        return {"failure": FAILURES[type(result)], "code": problem and problem.code}
    return msgspec.to_builtins(result)


class Asked(NamedTuple):
    peer: Peer
    request: Json

    async def reply(self, body: Json | None) -> None:
        if body is None:
            return
        kind, fields = {
            "submit": ("copy", {"arrived": HEIGHT, "verdict": body}),
            "query": ("answer", {"answer": body}),
            "subscribe": ("feed_ended" if "error" in body else "feed", body),
        }[self.request["type"]]
        with contextlib.suppress(ConnectionClosed):
            await self.peer.reply(kind, id=self.request["id"], **fields)


class Player:
    def __init__(self, venue: Venue, owner: tw.Sender, agent: tw.Sender, first: Peer) -> None:
        self.venue, self.owner, self.agent, self.peers = venue, owner, agent, [first]
        self.terms = dict(it.split(" ", 1) for it in (FOLDER / "terms").read_text().splitlines() if it)
        self.results: dict[str, deque[Any]] = defaultdict(deque)
        self.heights: dict[int, int] = {}
        self.stopped: set[int] = set()
        self.unclaimed: list[Asked] = []
        self.named: dict[str, Asked] = {}
        self.rules: list[tuple[Json, Json | None]] = []
        self.calls: list[asyncio.Task[None]] = []

    def expanded(self, text: str) -> str:
        return re.sub(r"\$(\w+)", lambda it: self.expanded(self.terms[it[1]]), text)

    async def step(self, line: str) -> None:
        parts = re.fullmatch(r"(\w+)(?: ([a-z]\w*))?(.*)", line)
        assert parts
        verb, name = parts[1], parts[2]
        first, second, third, *_ = [*json.loads(f"[{self.expanded(parts[3])}]"), None, None, None]
        match verb:
            case "key":
                made_ms = time.time_ns() // 10**6 - first
                self.terms[name] = f'"{UUID(int=made_ms << 80 | 7 << 76 | 2 << 62 | 1)}"'
            case "result":
                await self.until(lambda: self.results[name], line)
                assert fits(first, result := self.results[name].popleft()), f"{line}: it was {result}"
            case "waits":
                assert not self.results[name], line
            case "gets":
                [asked, *_] = await self.until(
                    lambda: [it for it in self.unclaimed if it.peer.gateway == first], line
                )
                self.unclaimed.remove(asked)
                assert fits(second, asked.request), f"{line}: it was {asked.request}"
                self.named[name], self.terms[name] = asked, json.dumps(asked.request.get("key"))
                await asked.reply(third)
            case "reply":
                await self.named[name].reply(first)
            case "always":
                self.rules.insert(0, (first, second))
            case "quiet":
                end_s = time.monotonic() + first / 1000
                await self.until(lambda: time.monotonic() >= end_s, line)
                assert not self.unclaimed, line
            case "age":
                await asyncio.sleep(first / 1000)
            case "connected":
                await self.until(lambda: any(it.gateway == first and it.senders for it in self.peers), line)
                await asyncio.sleep(0.02)
            case "height":
                self.heights[first] = second
            case "drop" | "stop" | "freeze":
                await self.take_requests()
                if verb == "stop":
                    self.stopped.add(first)
                for peer in (it for it in self.peers if it.gateway == first):
                    peer.frozen = True
                    if verb != "freeze":
                        peer.socket.transport.abort()
                # The client must have seen it before the next line.
                await asyncio.sleep(0 if verb == "freeze" else 0.02)
            case _:
                self.calls.append(asyncio.create_task(self.call(verb, name, first, second)))
                await asyncio.sleep(0)

    async def until(self, look: Callable[[], Any], line: str) -> Any:
        end_s = time.monotonic() + LONGEST_WAIT_S
        while True:
            await self.take_requests()
            if found := look():
                return found
            assert time.monotonic() < end_s, f"{line}: it never came. Unclaimed: {self.unclaimed}"
            await asyncio.sleep(0.001)

    async def take_requests(self) -> None:
        while not self.venue.peers.empty():
            self.peers.append(self.venue.peers.get_nowait())
        for peer in self.peers:
            if peer.gateway in self.stopped:
                peer.socket.transport.abort()
                continue
            peer.height = self.heights.get(peer.gateway, HEIGHT)
            while not peer.requests.empty():
                asked = Asked(peer, peer.requests.get_nowait())
                if rule := next((it for it in self.rules if fits(it[0], asked.request)), None):
                    await asked.reply(rule[1])
                elif asked.request["type"] != "unsubscribe":
                    self.unclaimed.append(asked)

    async def call(self, verb: str, name: str, first: Any, second: Any) -> None:
        try:
            result = await self.act(verb, name, first, second)
        except tw.TidewaterError as error:
            result = error
        self.results[name].append(shown(result))

    async def act(self, verb: str, name: str, first: Any, second: Any) -> Any:
        """One of the client's verbs."""
        match verb:
            case "submit":
                key = UUID(json.loads(self.terms[name])) if name in self.terms else None
                sender = self.agent if second == "agent" else self.owner
                pending = await sender.submit(msgspec.convert(first, tw.actions.Action), key=key)
                self.terms[name] = f'"{pending.key}"'
                return await pending
            case "execute_all":
                return await self.owner.execute_all(msgspec.convert(first, list[tw.actions.Action]))
            case "read":
                return await self.owner.book("A")
            case "subscribe":
                watch = getattr(self.owner, f"watch_{first['type']}")
                async for height, update in await watch(first["market"], second):
                    self.results[name].append({"height": height, "update": msgspec.to_builtins(update)})
            case "arm":
                await self.owner.cancel_on_disconnect(first / 1000)
                return {"armed": True}
            case "disarm":
                return await self.owner.keep_on_disconnect()
        raise AssertionError(f"there is no verb `{verb}`")


@pytest.mark.parametrize("title", SCENARIOS)
async def test_the_scenario_passes(tmp_path: Path, title: str) -> None:
    connect, *lines = [it for it in SCENARIOS[title].splitlines() if it and not it.startswith("#")]
    options = json.loads(connect.removeprefix("connect "))
    spans = {name.replace("_ms", "_s"): it / 1000 for name, it in options.items() if name.endswith("_ms")}
    async with two_gateways(tmp_path) as venue:
        agent = tw.SigningKey.generate()
        venue.crowd.append(agent.public_key)
        venue.is_finalized = options.get("finalized", True)
        owner, peer = await venue.login(
            gateways=venue.options.gateways[: options.get("gateways", 1)],
            window=options.get("window", 1024),
            **spans,
        )
        player = Player(venue, owner, await venue.client.login(agent), peer)
        try:
            for line in [*lines, "quiet 20"]:
                await player.step(line)
        finally:
            for call in player.calls:
                if not call.cancel():
                    call.result()
