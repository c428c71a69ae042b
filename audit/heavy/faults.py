"""More faults: four replicas left, nodes that limp, upgrades, and failing relays and stores."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random

from audit.client.record import Recorder
from audit.heavy.venue import Continent
from audit.rig.faults import Faults
from audit.rig.layout import REPLICAS, Node
from audit.rig.venue import PATIENCE_S, StuckError, pause

Fault = Callable[[], Awaitable[None]]


class MoreFaults(Faults):
    _venue: Continent

    def shuffled(self, faults: list[Fault]) -> Iterator[Fault]:
        while True:
            yield from self._random.sample(faults, len(faults))

    async def limp(self) -> None:
        nodes = self._random.sample(self._venue.of(await self._replicas(3)), 3)
        stop_s = self._random.choice([0.02, 0.08, 0.3])
        async with self._fault("limp", nodes):
            for _ in range(int(3 / (stop_s + 0.02))):
                await self._freeze(nodes, stop_s)
                await asyncio.sleep(0.02)

    async def pause_three(self) -> None:
        """Their engines must then catch up at full speed."""
        async with self._fault("pause", nodes := self._venue.of(await self._replicas(3))):
            await self._freeze(nodes, 1.5)

    async def lose_three(self) -> None:
        await self.leave_four(restarts=1, ways=["kill"])

    async def leave_four(self, restarts: int = 2, ways: list[str] | None = None) -> None:
        """Three are struck out. The others restart in turn, on any disk, and need no help."""
        replicas = await self._replicas(REPLICAS)
        gone, four = self._venue.of(replicas[:3]), replicas[3:]
        way = self._random.choice(ways or ["kill", "pause", "cut"])
        restarted = await self._replicas(restarts, four)
        async with self._fault(way, gone):
            if way == "cut":
                self._venue.cut(self._links(gone, "both"))
            elif way == "pause":
                await self._venue.pause(gone)
            else:
                await self._venue.kill(gone)
            await asyncio.sleep(10)
            for replica in restarted:
                names = [node.name for node in gone + self._venue.of([replica])]
                self._recorder.write("three left", what="restart a fourth", nodes=names)
                bad = self._random.choice([[], [replica]])
                await self._restart(self._venue.of([replica]), bad, down_s=0.2)
                await self._venue.until_ready(self._venue.of(four))
                self._recorder.write("four again")
                await asyncio.sleep(self._random.choice([0, 3]))
            if way == "kill":
                self._venue.start(gone)
            self._venue.cut(set())
            self._venue.signal(gone, signal.SIGCONT)

    async def upgrade_cold(self, binary: Path) -> None:
        """An earlier release is killed under load, and this one starts on its folders."""
        self._venue.binary = binary
        self._venue.shorten_spans()
        await self.cold_start()
        await self.remember_disks()

    def live_upgrade(self, later: Path) -> Iterator[Fault]:
        """A roll, with a step back and faults among both releases, and then the switch."""
        replicas = self._random.sample(range(REPLICAS), REPLICAS)
        steps = [self._with_gateways([replica]) for replica in replicas]
        steps.append([node for node in self._venue.nodes if not any(node in it for it in steps)])
        yield from (partial(self.roll, nodes, later) for nodes in steps[:4])
        yield from (self.spoil_replicas, self.cut_replicas, partial(self.roll, steps[3], None))
        yield from (partial(self.roll, nodes, later) for nodes in steps[3:])
        yield self._finalize

    async def roll(self, nodes: list[Node], later: Path | None) -> None:
        for node in nodes:
            self._venue.upgraded.pop(node.name, None)
            self._venue.upgraded |= {node.name: later} if later else {}
        async with self._fault("drain", nodes):
            await self._venue.drain(nodes)
            self._venue.start(nodes)

    async def _finalize(self) -> None:
        """Nodes die meanwhile, so the command is run again until it succeeds."""
        give_up_s = time.monotonic() + PATIENCE_S
        release = self._venue.release_of(self._venue.nodes[0])

        async def attempt() -> int:
            words = [*release, "finalize", "--dir", self._venue.folder]
            return await (await asyncio.create_subprocess_exec("env", *words)).wait()

        first = asyncio.create_task(attempt())
        await asyncio.sleep(self._random.random())
        await self._random.choice([self.cold_start, self.spoil_replicas, self.cut_replicas])()
        await first
        while await attempt():
            if time.monotonic() > give_up_s:
                raise StuckError("`finalize` keeps failing")
            await asyncio.sleep(1)
        self._recorder.write("shown", finalized=1)
        self._recorder.write("finalized")


async def fail_relays(venue: Continent, recorder: Recorder, random: Random) -> None:
    """This and a store's failure overlap the other faults, and excuse nothing."""
    nodes = random.sample(venue.relays, random.choice([1, 1, 2, 3, len(venue.relays)]))
    way, span_s = random.choice(["kill", "pause", "drain"]), random.choice([0.2, 1, 3])
    recorder.write("relays failed", way=way, nodes=[node.name for node in nodes], span_s=span_s)
    if way == "pause":
        await venue.pause(nodes)
        await asyncio.sleep(span_s)
        venue.signal(nodes, signal.SIGCONT)
    else:
        await (venue.kill(nodes) if way == "kill" else venue.drain(nodes))
        await asyncio.sleep(span_s)
        venue.start(nodes)
    await asyncio.sleep(random.uniform(2, 8))


async def fail_store(venue: Continent, recorder: Recorder, random: Random) -> None:
    await asyncio.sleep(random.uniform(5, 15))
    way, span_s = random.choice(["kill", "pause"]), random.choice([0.5, 3, 8])
    recorder.write("store failed", way=way, span_s=span_s)
    if way == "pause":
        await pause([venue.store.process])
        await asyncio.sleep(span_s)
        venue.store.process.send_signal(signal.SIGCONT)
    else:
        await venue.store.kill()
        await asyncio.sleep(span_s)
        venue.store.start()
        await asyncio.sleep(8)
