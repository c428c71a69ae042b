"""One run: start a venue, trade through overload and faults, drain, and leave a record."""

import asyncio
import contextlib
import itertools
import subprocess
import time
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from audit.client.keys import DEADLINE_MS, OPERATOR, Signer
from audit.client.pool import RETRY_S, Pool
from audit.client.record import Recorder
from audit.client.wire import variant
from audit.load import cast, past, readers
from audit.load.flood import flood
from audit.load.hoard import hoard, revoke_hoarder
from audit.load.link import Link
from audit.load.owners import Owners
from audit.load.probes import probe_guards
from audit.rig.faults import Faults
from audit.rig.layout import REPLICAS, host_list
from audit.rig.venue import PATIENCE_S, StuckError, Venue


@dataclass
class Plan:
    pace_us: int
    relayed_replicas: int
    plays_per_s: float
    calm_s: float
    flood_s: float
    faults: int
    longest_fault_s: float
    between_faults_s: float
    judges_service: bool


SHORT = Plan(20_000, 2, 70, 2, 1, 6, 1.5, 1, judges_service=False)
LONG = Plan(10_000, 7, 135, 8, 10, 25, 12, 2.5, judges_service=True)


def run(binary: Path, folder: Path, plan: Plan, seed: int, record: Path) -> None:
    relayed = Random(seed).sample(range(REPLICAS), plan.relayed_replicas)
    venue = Venue(binary, folder, host_list(plan.pace_us), relayed)
    with contextlib.closing(Recorder(record)) as recorder:
        try:
            asyncio.run(_Run(venue, recorder, plan, seed).play())
        except* (StuckError, TimeoutError) as errors:
            recorder.write("stuck", why=repr(errors.exceptions[0]))
        finally:
            venue.stop()
        for said in venue.hold_ups():
            recorder.write("held up", **said)
        with ThreadPoolExecutor() as threads:
            archives = [
                *folder.glob("nodes/*/data/executor-*"),
                *folder.glob("nodes/*/data/follower-*"),
            ]
            for note in threads.map(partial(_verify, binary), archives):
                recorder.write("verified", **note)


def _verify(binary: Path, archive: Path) -> dict[str, str | int]:
    done = subprocess.run([binary, "verify", archive, "--from=1"], capture_output=True, text=True)
    return {"node": archive.name, "code": done.returncode, "said": done.stdout + done.stderr}


class _Run:
    def __init__(self, venue: Venue, recorder: Recorder, plan: Plan, seed: int) -> None:
        self._venue, self._recorder, self._plan, self._seed = venue, recorder, plan, seed
        self._group = asyncio.TaskGroup()
        self._tasks: list[asyncio.Task[None]] = []

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.append(self._group.create_task(work))
        return self._tasks[-1]

    def _pool(self, signers: list[Signer]) -> Pool:
        pool = Pool(self._recorder, self._venue.folder / "ca.pem", self._venue.ports, signers)
        self._spawn(pool.keep_up())
        return pool

    def _random(self, purpose: str) -> Random:
        return Random(f"{self._seed} {purpose}")

    async def play(self) -> None:
        async with self._group:
            self._venue.start(self._venue.nodes)
            await self._venue.until_ready()
            async with asyncio.timeout(PATIENCE_S):
                await self._set_up()
            load = [
                self._spawn(self._traffic.run(self._plan.plays_per_s)),
                self._spawn(readers.pry(self._stranger, self._cast, self._random("pry"))),
                self._spawn(self._link.run()),
            ]
            self._recorder.write("trading")
            await asyncio.sleep(self._plan.calm_s)
            async with asyncio.timeout(PATIENCE_S):
                stranger = self._cast.stranger, self._stranger_signer
                await probe_guards(self._stranger, self._recorder, *stranger)
                await flood(self._traders, self._cast, self._plan.flood_s)
                await revoke_hoarder(self._traders, self._cast)
            await asyncio.sleep(self._plan.between_faults_s)
            await self._inflict_faults()
            if self._plan.judges_service:
                async with asyncio.timeout(PATIENCE_S):
                    await hoard(self._traders, self._cast)
            for task in load:
                task.cancel()
            async with asyncio.timeout(PATIENCE_S):
                await self._drain()
            for task in self._tasks:
                task.cancel()
        await self._venue.until_fetched()

    async def _set_up(self) -> None:
        officers = [self._venue.signer("operator"), self._venue.signer("oracle")]
        self._officers = self._pool(officers)
        blocks = variant("Blocks")
        self._witnesses = [
            readers.Reader(self._officers, OPERATOR, blocks, gateway)
            for gateway in (None, *self._officers.gateways)
        ]
        self._cast = await cast.onboard(self._officers, self._random("cast"))
        self._stranger_signer = self._cast.signers[-1]
        self._stranger = self._pool([self._stranger_signer])
        holders = self._pool(list(self._cast.signers))
        await cast.mint(holders, self._cast, self._random("mint"))
        await cast.add_accounts(holders, self._cast)
        self._link = await Link.make(self._venue, self._recorder, self._cast, self._random("link"))
        self._traders = self._pool(officers + self._cast.signers)
        self._traffic = Owners(self._traders, self._stranger, self._cast, self._random("traffic"))
        for reader in self._witnesses + readers.roaming(self._traders, self._cast):
            self._spawn(reader.run())
        for gateway in self._traders.gateways:
            await self._traders.pick(gateway)

    async def _inflict_faults(self) -> None:
        plan, random = self._plan, self._random("faults")
        faults = Faults(self._venue, self._recorder, random, plan.longest_fault_s)
        await faults.remember_disks()
        for fault in itertools.islice(itertools.cycle(faults.every_kind()), plan.faults):
            await fault()
            await asyncio.sleep(plan.between_faults_s)
        if plan.judges_service:
            await faults.strike_workers()

    async def _drain(self) -> None:
        """Lets every key pass its deadline, and asks again about a sample of them."""
        if self._traffic.plays:
            done, _ = await asyncio.wait(self._traffic.plays, timeout=PATIENCE_S / 3)
            await asyncio.gather(*done)
        last_deadline_s = time.time() + DEADLINE_MS / 1000
        await cast.operate(self._officers, variant("Control", variant("Reopen", in_ms=0)))
        while time.time() < last_deadline_s:
            await asyncio.gather(self._traffic.repeat_prices(), asyncio.sleep(0.5))
        height = await self._seal_a_block()
        self._recorder.write("drained")
        sent = self._traffic.sent
        sample = self._random("sample").sample(sent, min(len(sent), 2000))
        await asyncio.gather(
            *(self._traders.query(sender, variant("Fate", key=key)) for sender, key, _ in sample),
            *(self._officers.query(OPERATOR, variant("Audit"), g) for g in self._traders.gateways),
        )
        names = [(sender, key) for sender, key, _ in sample[:500]] + self._traffic.queued
        await past.reread(self._traders, self._cast, height, names, self._random("past"))
        self._recorder.write("reread", height=height)
        await self._seal_a_block()

    async def _seal_a_block(self) -> int:
        """Gives the height of a block sealed after the call, once every gateway has shown it."""
        outcome = await cast.operate(self._officers, variant("FundInsurance", amount=1))
        while any(witness.height <= outcome.height for witness in self._witnesses):
            await asyncio.sleep(RETRY_S)
        return int(outcome.height)
