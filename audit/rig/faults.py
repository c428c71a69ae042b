"""Faults, each within the fault model. One ends, and all catch up, before the next begins."""

import asyncio
import contextlib
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from random import Random

from audit.client.record import Recorder
from audit.rig import disks
from audit.rig.layout import REPLICAS, SHARDS, Node
from audit.rig.relay import Link
from audit.rig.venue import Venue

BAD_DISKS = ["wiped", "old", "damaged", "torn"]


class Faults:
    def __init__(self, venue: Venue, recorder: Recorder, random: Random, longest_s: float) -> None:
        self._venue, self._recorder, self._random = venue, recorder, random
        self._longest_s = longest_s

    def every_kind(self) -> list[Callable[[], Awaitable[None]]]:
        return [
            self.drain,
            self.cut_then_kill_all,
            self.cut_replicas,
            self.spoil_replicas,
            self.pause,
            self.kill_processes,
            self.cold_start,
            self.mute,
            self.cut_processes,
            self.lose_quorum,
            self.cut_then_spoil,
            self.flap,
            self.hide_the_last_witness,
            self.strand_anchors,
            self.wrong_clocks,
            self.start_without_the_seventh,
            self.cut_workers,
        ]

    async def remember_disks(self) -> None:
        nodes = self._venue.of(range(REPLICAS))
        async with self._fault("copy the disk of each, paused in turn", nodes):
            for node in nodes:
                await self._venue.pause([node])
                await asyncio.sleep(0.02)
                await asyncio.to_thread(disks.remember, node)
                self._venue.signal([node], signal.SIGCONT)

    async def spoil_replicas(self) -> None:
        replicas = await self._replicas(3)
        async with self._fault("kill", nodes := self._venue.of(replicas)):
            await self._restart(nodes, bad=replicas)

    async def lose_quorum(self) -> None:
        replicas = await self._replicas(self._random.randint(4, 6))
        async with self._fault("kill", nodes := self._venue.of(replicas)):
            await self._restart(nodes, bad=replicas[:2])

    async def kill_processes(self) -> None:
        replicas = await self._replicas(3)
        edge = [node for node in self._venue.nodes if node.replica is None]
        nodes = self._random.sample(self._venue.of(replicas), 4) + self._random.sample(edge, 2)
        async with self._fault("kill", nodes):
            await self._restart(nodes, bad=replicas[: self._random.randint(0, 3)])

    async def drain(self) -> None:
        """One step of a rolling restart."""
        async with self._fault("drain", nodes := self._with_gateways(await self._replicas(2))):
            await self._venue.drain(nodes)
            self._venue.start(nodes)

    async def cold_start(self) -> None:
        async with self._fault("cold start", self._venue.nodes):
            await self._venue.kill(self._venue.nodes)
            await asyncio.sleep(self._duration_s())
            self._recorder.write("powered")
            self._venue.start(self._venue.nodes)

    async def flap(self) -> None:
        replicas = await self._replicas(3)
        async with self._fault("kill again while recovering", nodes := self._venue.of(replicas)):
            for _ in range(4):
                some = self._random.sample(nodes, 6)
                await self._restart(some, bad=replicas[:2], down_s=0)
                await asyncio.sleep(self._random.random() * 0.6)

    async def pause(self) -> None:
        nodes = self._venue.of(await self._replicas(self._random.choice([1, 2, 3, 4, 7])))
        nodes += self._random.sample(self._venue.nodes, 2)
        async with self._fault("pause", nodes):
            await self._freeze(nodes)

    async def cut_replicas(self) -> None:
        replicas = await self._replicas(self._random.randint(1, 4), self._venue.cuttable)
        await self._isolate(self._with_gateways(replicas))

    async def mute(self) -> None:
        """Three replicas keep seeing blocks, but nothing that they send arrives."""
        nodes = self._with_gateways(await self._replicas(3, self._venue.cuttable))
        async with self._fault("cut (out)", nodes):
            await self._cut(nodes, "out", self._longest_s / 2)

    def _with_gateways(self, replicas: list[int]) -> list[Node]:
        """Each takes its gateway along, so that clients keep talking to the far side."""
        near = {f"gateway-{replica}" for replica in replicas}
        return self._venue.of(replicas) + [node for node in self._venue.nodes if node.name in near]

    async def cut_processes(self) -> None:
        await self._isolate(self._random.sample(self._venue.of(self._venue.cuttable), 2))

    async def cut_workers(self) -> None:
        """One worker of each of two replicas."""
        replicas = await self._replicas(2, self._venue.cuttable)
        await self._isolate([self._random.choice(self._venue.of([r])[1:]) for r in replicas])

    async def strike_workers(self) -> None:
        """Two or three workers of a shard fail together, in each way. Then one lacks a quorum."""
        for way in ("pause", "kill", "cut"):
            shard = self._random.randrange(SHARDS)
            replicas = await self._replicas(self._random.randint(2, 3), self._venue.cuttable)
            nodes = [self._venue.of([replica])[1 + shard] for replica in replicas]
            if way == "cut":
                await self._isolate(nodes)
            else:
                async with self._fault(way, nodes):
                    await (self._freeze(nodes) if way == "pause" else self._restart(nodes, bad=[]))
            await asyncio.sleep(2)
        *three, fourth = await self._replicas(4)
        nodes = self._venue.of(three) + self._venue.of([fourth])[-1:]
        async with self._fault("pause", nodes):
            # The worker goes first. At times blocks then go on without its shard.
            await self._venue.pause(nodes[-1:])
            await asyncio.sleep(0.5)
            await self._freeze(nodes, self._longest_s)

    async def cut_then_kill_all(self) -> None:
        """Four commit alone. Then all die, and two of those four come back on bad disks."""
        async with self._fault("cut some off, then kill", self._venue.nodes):
            witnesses = await self._leave_behind()
            await self._restart(self._venue.nodes, bad=witnesses[:2])

    async def cut_then_spoil(self) -> None:
        """Four commit alone. The cut heals, and at once three of those four lose their disks."""
        async with self._fault(
            "cut some off, then spoil three of", self._venue.of(range(REPLICAS))
        ):
            spoilt = (await self._leave_behind())[:3]
            await self._restart(self._venue.of(spoilt), bad=spoilt)

    async def hide_the_last_witness(self) -> None:
        """Four commit alone. Three of them go back to old disks while the fourth is cut off."""
        everyone = self._venue.of(range(REPLICAS))
        async with self._fault("cut some off, then hide one and roll back three of", everyone):
            witness, *spoilt = (await self._leave_behind())[:4]
            async with asyncio.TaskGroup() as group:
                group.create_task(self._cut(self._venue.of([witness]), "reset", 6))
                await self._restart(self._venue.of(spoilt), spoilt, down_s=0, ways=["old"])

    async def strand_anchors(self) -> None:
        """A replica is cut off. All die, and it keeps its primary's disk but not its workers'."""
        async with self._fault("strand anchors, then kill", self._venue.nodes):
            (replica,) = await self._replicas(1, self._venue.cuttable)
            primary, *workers = self._venue.of([replica])
            self._venue.cut(self._links(workers, "out"))
            await asyncio.sleep(self._random.random() * 0.05)
            self._venue.cut(self._links([primary, *workers], "both"))
            await asyncio.sleep(0.05)
            await self._venue.kill(self._venue.nodes)
            self._venue.cut(set())
            for worker in workers:
                disks.spoil(worker, "wiped", self._random)
            self._venue.start(self._venue.nodes)

    async def wrong_clocks(self) -> None:
        """Three replicas run an hour out, and for a while only one right clock is left."""
        replicas = await self._replicas(6)
        wrong, right = self._venue.of(replicas[:3]), self._venue.of(replicas[3:])
        shift_s = self._random.choice([3600, 3600, -3600])
        async with self._fault(f"shift three clocks by {shift_s} s, and kill", wrong + right):
            await self._venue.kill(wrong)
            self._venue.start(wrong, shift_s)
            await self._venue.until_ready()
            await self._restart(right, bad=[], down_s=3)
            await self._venue.until_ready()
            await self._restart(wrong, bad=[], down_s=0)

    async def start_without_the_seventh(self) -> None:
        """The runbook's cold start, where one replica is down and three have restarted."""
        replicas = await self._replicas(REPLICAS)
        absent, stayed = self._venue.of(replicas[:1]), self._venue.of(replicas[4:])
        async with self._fault("kill, and start without one of", self._venue.of(replicas)):
            await self._venue.kill(absent)
            await self._restart(self._venue.of(replicas[1:4]), bad=replicas[1:2], down_s=1)
            await asyncio.sleep(2)
            await self._restart(stayed[:1], bad=[], down_s=0)
            await self._venue.until_ready(self._venue.of(replicas[1:]))
            self._venue.start(absent)

    async def _leave_behind(self) -> list[int]:
        """Cuts three replicas off for a while, and gives the others."""
        behind = await self._replicas(3, self._venue.cuttable)
        others = [replica for replica in await self._replicas(REPLICAS) if replica not in behind]
        await self._cut(self._venue.of(behind), "reset", 1 + self._duration_s())
        return others

    async def _replicas(self, count: int, among: list[int] | None = None) -> list[int]:
        """Draws replicas, the leader first more often than not."""
        replicas = list(among or range(REPLICAS))
        self._random.shuffle(replicas)
        if self._random.random() < 0.6:
            leaders = await self._venue.leaders()
            replicas.sort(key=lambda replica: replica not in leaders)
        return replicas[:count]

    def _duration_s(self) -> float:
        # Mostly short, where the races are, and at times past a key's deadline.
        return 0.2 + self._longest_s * self._random.random() ** 3

    async def _restart(
        self,
        nodes: list[Node],
        bad: list[int],
        down_s: float | None = None,
        ways: list[str] = BAD_DISKS,
    ) -> None:
        how = {replica: self._random.choice(ways) for replica in bad}
        print(f"    disks by replica: {how}", flush=True)
        await self._venue.kill(nodes)
        for node in nodes:
            if node.replica is not None:
                seeded = Random(self._random.random())
                way = how.get(node.replica, "kept")
                files = await asyncio.to_thread(disks.spoil, node, way, seeded)
                self._recorder.write("damaged", files=[f"{f.parent.name}/{f.name}" for f in files])
        await asyncio.sleep(self._duration_s() if down_s is None else down_s)
        self._venue.start(self._random.sample(nodes, len(nodes)))

    async def _freeze(self, nodes: list[Node], span_s: float | None = None) -> None:
        await self._venue.pause(nodes)
        await asyncio.sleep(span_s or self._duration_s())
        self._venue.signal(nodes, signal.SIGCONT)

    async def _isolate(self, nodes: list[Node]) -> None:
        mode = self._random.choice(["both", "out", "in", "reset"])
        async with self._fault(f"cut ({mode})", nodes):
            await self._cut(nodes, mode, self._duration_s())

    def _links(self, nodes: list[Node], mode: str) -> set[Link]:
        others = [node for node in self._venue.nodes if node not in nodes]
        outward = {(node.name, other.name) for node in nodes for other in others}
        inward = {link[::-1] for link in outward}
        return {"out": outward, "in": inward}.get(mode, outward | inward)

    async def _cut(self, nodes: list[Node], mode: str, duration_s: float) -> None:
        self._venue.cut(self._links(nodes, mode), reset=mode == "reset")
        await asyncio.sleep(duration_s)
        self._venue.cut(set())

    @contextlib.asynccontextmanager
    async def _fault(self, what: str, nodes: list[Node]) -> AsyncIterator[None]:
        names = sorted({node.name for node in nodes})
        print(f"  {what}:", *(name[0] + name.partition("-")[2] for name in names), flush=True)
        self._recorder.write("fault", what=what, nodes=names)
        yield
        self._recorder.write("undone")
        await self._venue.until_ready()
        self._recorder.write("recovered")
