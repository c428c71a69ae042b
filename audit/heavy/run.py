"""One scene: trade beside the generator through faults, drain, and leave a record."""

import asyncio
import contextlib
import itertools
import multiprocessing
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import tomli_w

from audit.client.keys import DEADLINE_MS, OPERATOR, ORACLE, Signer, new_key
from audit.client.pool import RETRY_S, Pool
from audit.client.record import Recorder
from audit.client.wire import encode, variant
from audit.heavy import blocks, scenes, speculators
from audit.heavy.faults import Fault, MoreFaults, fail_relays, fail_store
from audit.heavy.scenes import Scene
from audit.heavy.venue import Continent
from audit.load import cast, past, readers
from audit.load.hoard import revoke_hoarder
from audit.load.owners import Owners
from audit.rig.venue import DIES_WITH_US, PATIENCE_S, StuckError

PLAYS_PER_S, LONGEST_FAULT_S, CONNECTING_S = 45, 6, 7


@dataclass
class Builds:
    tested: Path
    previous: Path | None
    """The release before it."""
    next: Path | None
    """A build with debug assertions, which can play the release after it."""


class _Traders(Owners):
    async def _audit(self) -> None:
        """An audit of the generator's accounts too is more than this client can keep reading."""


class Run:
    def __init__(self, builds: Builds, folder: Path, scene: Scene, seed: int) -> None:
        self._builds, self._folder, self._scene, self._seed = builds, folder, scene, seed
        self._first = (scene.name == "upgrade" and builds.previous) or builds.tested
        self._venue = Continent(self._first, folder, scene, self._first != builds.tested)
        self._recorder = Recorder(folder / "record.jsonl")
        self._processes = ProcessPoolExecutor(9, multiprocessing.get_context("spawn"))
        self._group = asyncio.TaskGroup()
        self._tasks: list[asyncio.Task[None]] = []
        self._prices: list[asyncio.Task[None]] = []
        self._is_steady = True
        self._last = folder / "last"

    def play(self) -> None:
        following = self._processes.submit(blocks.follow, self._folder, self._venue.ports)
        with contextlib.closing(self._recorder):
            try:
                asyncio.run(self._play())
                following.result(PATIENCE_S)
                asyncio.run(self._verify())
            except* (StuckError, TimeoutError) as errors:
                self._recorder.write("stuck", why=repr(errors.exceptions[0]))
            finally:
                self._last.write_text("0")
                self._venue.stop()
                self._processes.shutdown()
                asyncio.run(self._venue.store.kill())
            for said in self._venue.hold_ups():
                self._recorder.write("held up", **said)

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.append(self._group.create_task(work))
        return self._tasks[-1]

    def _pool(self, signers: list[Signer]) -> Pool:
        pool = Pool(self._recorder, self._folder / "ca.pem", self._venue.ports, signers)
        self._spawn(pool.keep_up())
        return pool

    def _random(self, purpose: str) -> Random:
        return Random(f"{self._scene.name} {self._seed} {purpose}")

    def _reach(self, stage: str, **fields: int) -> None:
        print(time.strftime("%T"), stage, flush=True)
        self._recorder.write(stage, **fields)

    async def _play(self) -> None:
        async with self._group:
            self._venue.start(self._venue.nodes + self._venue.relays)
            await self._venue.until_ready()
            async with asyncio.timeout(PATIENCE_S):
                await self._set_up()
            faults = MoreFaults(
                self._venue, self._recorder, self._random("faults"), LONGEST_FAULT_S
            )
            await faults.remember_disks()
            start_s = int(time.time() + CONNECTING_S)
            self._end_s = start_s + self._scene.seconds
            history = f"--history={self._folder / 'history'}"
            generator = self._spawn(
                self._bench("generate", history, f"--start={start_s}", "--slice=0/1")
            )
            await asyncio.sleep(start_s - time.time())
            if self._scene.capacity:
                lowering = variant("SetCapacity", per_second=self._scene.capacity)
                await cast.operate(self._officers, lowering)
            await self._trade(faults)
            async with asyncio.timeout(PATIENCE_S):
                await self._drain(generator)
            for task in self._tasks:
                task.cancel()

    async def _bench(self, step: str, *options: str) -> None:
        words = [
            "bench",
            f"{self._folder}/load.toml",
            f"--cluster={self._folder}",
            f"--step={step}",
        ]
        with (self._folder / "generator.log").open("a") as log:
            words = [*DIES_WITH_US, str(self._first), *words, *options]
            command = await asyncio.create_subprocess_exec(*words, stdout=log, stderr=log)
        if await command.wait():
            raise RuntimeError(f"the load generator failed in its step {step}: see generator.log")

    async def _reopen(self) -> None:
        """A new outage may supersede this. Its reopening then ends by itself."""
        ending = variant("Operate", variant("Control", variant("Reopen", in_ms=0)))
        while (said := await self._officers.settle(OPERATOR, new_key(), ending)).kind == "Expired":
            pass
        allowed = variant("Done"), variant("Rejected", variant("Superseded"))
        if said.kind != "Outcome" or said.outcome.effect not in allowed:
            raise RuntimeError(f"{ending} got {said}")

    async def _set_up(self) -> None:
        officers = [self._venue.signer("operator"), self._venue.signer("oracle")]
        self._officers = self._pool(officers)
        self._cast = await cast.onboard(self._officers, self._random("cast"))
        self._stranger = self._pool(self._cast.signers[-1:])
        holders = self._pool(list(self._cast.signers))
        await cast.mint(holders, self._cast, self._random("mint"))
        await cast.add_accounts(holders, self._cast)
        await self._reopen()
        await revoke_hoarder(self._pool(officers + self._cast.signers), self._cast)
        troupe = self._troupe = await speculators.onboard(self._officers, self._random("troupe"))
        self._recorder.write(
            "cast",
            speculators=[
                min(troupe.owners.values()),
                min(troupe.owners),
                speculators.MARKETS.start,
            ],
            victim=troupe.victim,
            generator=[troupe.agents[0] + 1, max(troupe.owners) + 1, speculators.MARKETS.stop],
        )
        pool = self._traders = self._pool(officers + self._cast.signers + troupe.signers)
        self._traffic = _Traders(pool, self._stranger, self._cast, self._random("traffic"))
        self._speculators = speculators.Speculators(pool, troupe, self._random("speculators"))
        self._markets = range(0)
        self._pricing = self._spawn(self._keep_pricing())
        (self._folder / "history").mkdir()
        (self._folder / "load.toml").write_text(
            tomli_w.dumps(scenes.workload(self._scene, self._seed))
        )
        await self._bench("setup")
        self._markets = range(speculators.MARKETS.stop, speculators.MARKETS.stop + scenes.MARKETS)
        headers = variant("Headers")
        for reader in (
            *(readers.Reader(self._officers, OPERATOR, headers, it) for it in pool.gateways),
            *readers.roaming(pool, self._cast),
        ):
            self._spawn(reader.run())
        self._spawn(self._watch())

    async def _keep_pricing(self) -> None:
        """Dips in the generator's markets fire its stops, and at times liquidate its owners."""

        async def price(per_mille: int) -> None:
            if prices := [(it, scenes.PRICE * per_mille // 1000) for it in self._markets]:
                await self._officers.submit(ORACLE, new_key(), variant("Prices", prices))

        for per_mille in itertools.cycle([1000, 995, 1000, 1000, 990, 1000, 955, 1000]):
            for _ in range(12):
                own = self._speculators.repeat_prices(), self._traffic.repeat_prices()
                self._prices += map(
                    self._spawn, (*own, price(1000 if self._is_steady else per_mille))
                )
                await asyncio.sleep(0.25)

    async def _watch(self) -> None:
        """Notes the most that any node has shown of what the scene must go through."""
        nodes = self._venue.nodes + self._venue.relays
        while True:
            most: Counter[str] = Counter()
            for metrics in await asyncio.gather(*map(self._venue.metrics, nodes)):
                most |= metrics
            self._recorder.write("shown", **{name: most[name] for name in self._scene.must_show})
            await asyncio.sleep(1)

    def _script(self, faults: MoreFaults) -> Iterator[Fault]:
        if self._scene.name == "peak":
            yield from (faults.pause_three, faults.lose_three)
            some = [faults.kill_processes, faults.cut_replicas, faults.drain, faults.pause_three]
            yield from faults.shuffled([*some, faults.cold_start, faults.spoil_replicas])
        if self._scene.name == "struck":
            others = faults.shuffled([faults.cold_start, faults.cut_then_spoil, faults.flap])
            yield from itertools.chain.from_iterable((faults.leave_four, it) for it in others)
        yield from faults.shuffled([*faults.every_kind(), faults.limp, faults.pause_three])

    async def _beside(self, fail: Callable[[Continent, Recorder, Random], Awaitable[None]]) -> None:
        random = self._random(fail.__name__)
        while time.time() < self._end_s - 25:
            await fail(self._venue, self._recorder, random)

    async def _trade(self, faults: MoreFaults) -> None:
        self._reach("trading")
        load = [self._spawn(self._traffic.run(PLAYS_PER_S))]
        if self._first != self._builds.tested:
            self._recorder.write("previous release")
            await asyncio.sleep(10)
            await faults.upgrade_cold(self._builds.tested)
        self._is_steady = False
        load.append(self._spawn(self._speculators.run(PLAYS_PER_S)))
        load.append(self._spawn(readers.pry(self._stranger, self._cast, self._random("pry"))))
        await asyncio.sleep(5)
        later = self._builds.next if self._scene.name == "upgrade" else None
        if later and self._venue.relays:
            await faults.roll(self._venue.relays, later)
            await self._venue.until_ready(self._venue.relays)
        beside = [
            self._spawn(self._beside(fail))
            for fail in [fail_store] + [fail_relays] * bool(self._venue.relays)
        ]
        rests = self._random("rests")
        # An upgrade is seen through, even if a busy machine makes it outlast the generator.
        drawn = itertools.takewhile(lambda _: time.time() < self._end_s - 6, self._script(faults))
        for fault in itertools.chain(faults.live_upgrade(later) if later else (), drawn):
            await fault()
            await asyncio.sleep(rests.choice([0.2, 2, 5]))
        await asyncio.gather(*beside, asyncio.sleep(self._end_s - time.time()))
        self._is_steady = True
        async with asyncio.timeout(PATIENCE_S):
            await self._reopen()
            await self._speculators.crash()
        for task in load:
            task.cancel()

    async def _drain(self, generator: asyncio.Task[None]) -> None:
        await asyncio.gather(*self._traffic.plays, *self._speculators.plays)
        await self._reopen()
        sent = self._traffic.sent + self._speculators.sent
        await asyncio.gather(generator, asyncio.sleep(DEADLINE_MS / 1000 + 1))
        self._reach("drained")
        sample = [it[:2] for it in self._random("sample").sample(sent, min(len(sent), 2000))]
        await asyncio.gather(*(self._traders.query(s, variant("Fate", key=k)) for s, k in sample))
        while (
            not (audit := await self._officers.query(OPERATOR, variant("Audit")))
            or audit.kind == "Error"
        ):
            await asyncio.sleep(RETRY_S)
        (self._folder / "audit").write_bytes(encode("Audit", audit.value))
        height, owners = audit.value.height, self._cast.owners | self._troupe.owners
        names = sample[:500] + self._traffic.queued
        await asyncio.gather(
            *(self._reread(gateway, height) for gateway in self._traders.gateways),
            past.inquire(self._traders, owners, height, names, self._random("past")),
        )
        self._reach("reread", height=height)
        self._pricing.cancel()
        await asyncio.gather(*self._prices)
        sealed = await cast.operate(self._officers, variant("FundInsurance", amount=1))
        self._last.write_text(str(sealed.height))

    async def _reread(self, gateway: int, height: int) -> None:
        """Each gateway is asked for a quarter of the chain, so two give each block again."""
        ports = self._venue.ports
        for part in (gateway, (gateway + 3) % len(ports)):
            heights = range(*(1 + height * it // len(ports) for it in (part, part + 1)))
            job = self._processes.submit(
                blocks.reread, self._folder, gateway, ports[gateway], heights
            )
            reached = await asyncio.wrap_future(job)
            self._recorder.write("served", gateway=gateway, reached=reached, asked=heights.stop)

    async def _verify(self) -> None:
        """Replays the follower's archive, and the store's."""
        self._venue.stop()
        store, nodes = self._venue.store, self._folder / "nodes"
        release, pipe = self._venue.release_of(self._venue.nodes[0]), asyncio.subprocess.PIPE

        async def verify(source: str) -> None:
            words = [*release, "verify", source, "--from=1", f"--dir={self._folder}"]
            command = await asyncio.create_subprocess_exec("env", *words, stdout=pipe, stderr=pipe)
            said = b"".join(await command.communicate()).decode()
            self._recorder.write(
                "verified", node=Path(source).name, code=command.returncode, said=said
            )

        await asyncio.gather(
            verify(f"{nodes}/follower-0/data/follower-0"), verify(store.settings["url"])
        )
