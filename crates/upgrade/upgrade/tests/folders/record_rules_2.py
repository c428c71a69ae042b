"""Makes the `rules-2-` folders beside this file with the binary of release 0.2.0. See README.md."""

import asyncio
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from record import AGENT, ALICE, BOB, Venue, place, record, run, set_up

import audit
from audit.client.keys import OPERATOR, ORACLE, Signer, new_key
from audit.client.wire import Value, variant

AHEAD_S, DEPTH = 60, 4_000


class RulesTwo(Venue):
    async def start(self, *flags: str, env: dict[str, str] | None = None) -> None:
        await super().start("--still", *flags, env=env)
        await self.control("Reopen", in_ms=0)

    async def greet(self) -> None:
        self.write(variant("Extend"))

    async def control(self, kind: str, **fields: Any) -> None:
        await self.do(OPERATOR, variant("Operate", variant("Control", variant(kind, **fields))))


class Fast(RulesTwo):
    """Its clock is ahead, and so are its keys."""

    ahead_ms = AHEAD_S * 1000

    def send(self, sender: int, action: Value, key: bytes | None = None) -> asyncio.Future[Value]:
        return super().send(sender, action, key or new_key(-self.ahead_ms))


async def rest_asks(venue: Venue) -> None:
    for account in (0, 1):
        await venue.operate("Deposit", account=account, amount=10**15)
    for _ in range(DEPTH // 100):
        asks = [place(1, 3, "Sell", 10_001 + n, 1, "PostOnly") for n in range(100)]
        await asyncio.gather(*(venue.do(BOB, ask) for ask in asks))


def too_large_a_take() -> Value:
    """It is costly, since it reads all those asks."""
    return place(0, 3, "Buy", 10_200, 2 * DEPTH, "FillOrKill")


async def strand_takes(venue: Fast) -> None:
    """Sets the clock back while costly takes wait for their turn, which crashes every replica for good."""
    shim, source = venue.folder / "clock.so", Path(audit.__path__[0]) / "rig/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", shim, "-ldl"], check=True)
    await venue.start(env=os.environ | {"LD_PRELOAD": str(shim), "AUDIT_CLOCK_SHIFT_S": str(AHEAD_S)})
    await rest_asks(venue)
    venue.up.terminate()
    venue.up.wait()
    await asyncio.gather(venue.listener, return_exceptions=True)
    shim.unlink()

    # On true clocks it starts from its last block's time, and `up` would wait for the clocks to agree.
    names = [it.stem for it in (venue.folder / "certs").glob("*.pem") if "executor" not in it.name]
    command = [venue.binary, "node", "--dir", str(venue.folder)]
    nodes = {name: subprocess.Popen([*command, name], stderr=subprocess.DEVNULL) for name in names}
    try:
        await asyncio.sleep(10)
        await venue.connect()
        await venue.login(Signer(bytes.fromhex((venue.folder / "secrets/oracle.key").read_text())))
        newest = await venue.call("Query", asker=OPERATOR, query=variant("Header", height=None))
        venue.ahead_ms = newest.answer.value.time - int(time.time() * 1000)
        await venue.do(ORACLE, variant("Prices", [(3, 10_000)]))
        await venue.control("Reopen", in_ms=0)
        await asyncio.sleep(2)
        venue.given.clear()
        for _ in range(400):
            venue.send(ALICE, too_large_a_take())
        venue.send(OPERATOR, variant("Operate", variant("Control", variant("SetClock"))))
        await asyncio.sleep(5)
        assert all(node.poll() == -6 for name, node in nodes.items() if name.startswith("primary"))
    finally:
        for node in nodes.values():
            node.kill()
            node.wait()
    await venue.save("rules-2-crashed")


async def discard(venue: RulesTwo) -> None:
    """Trades, and goes on until those blocks have been discarded and only the index lists them."""
    await venue.start()
    venue.up.terminate()
    venue.up.wait()
    await asyncio.gather(venue.listener, return_exceptions=True)
    cluster, limits = venue.folder / "cluster.toml", "snapshot_every_ms = 2000\ndiscard_beyond_mb = 1"
    cluster.write_text(cluster.read_text().replace("snapshot_every_ms = 20000", limits))
    await venue.start()
    await set_up(venue)
    indexes = list(venue.folder.glob("data/*/index/past-2/tables"))
    while not all(any(tables.iterdir()) for tables in indexes):
        await asyncio.sleep(0.1)
    assert not list(venue.folder.glob("data/*/records-00000000000000??-*"))
    venue.given.clear()
    span = Value(since=None, until=int(time.time() * 1000) - 10_000, after=None, newest_first=False, limit=100)
    for query in (
        variant("Past", variant("Fills", account=0, span=span)),
        variant("Past", variant("Ledger", account=0, lines=variant("All"), span=span)),
        variant("Past", variant("Withdrawals", from_number=1, span=span)),
        variant("Market", variant("Trades", market=0, span=span)),
        variant("Market", variant("Candles", market=0, minutes=1, since=0, until=None, limit=10)),
    ):
        await venue.call("Query", asker=OPERATOR, query=query)
    await venue.save("rules-2-discarded")


async def narrow(venue: RulesTwo) -> None:
    """Stops just after a grant that was billed for cancelled orders, whose block no node has stored."""
    await venue.start()
    terms = {"min_size": 1, "band_bps": 1_000, "max_leverage": 10, "maker_fee_ppm": 0, "taker_fee_ppm": 0}
    markets = []
    for number in range(39):
        spec = Value(symbol=f"M{number}", tick_micros=10_000, lot_micros=1_000_000, price=10_000, **terms)
        markets.append((await venue.do(OPERATOR, variant("Operate", variant("ListMarket", spec)))).market)
    await asyncio.gather(*(venue.operate("OpenAccount", owner=BOB, deposit=1) for _ in range(400)))
    await venue.do(ALICE, variant("Grant", account=0, agent=AGENT, markets=[], expires=None))
    for _ in range(300):
        await venue.do(AGENT, place(0, 3, "Buy", 9_900, 1, "PostOnly"))
    keys = [new_key() for _ in markets]
    for market, key in zip(markets, keys, strict=True):
        await venue.send(AGENT, place(0, market, "Buy", 9_900, 1, "PostOnly"), key)
    await asyncio.gather(*(venue.do(AGENT, variant("Cancel", order=key)) for key in keys))
    await venue.do(ALICE, variant("Grant", account=0, agent=AGENT, markets=[3], expires=None))
    await venue.do(ALICE, variant("Withdraw", account=0, amount=1))
    await venue.save("rules-2-narrowed")


if __name__ == "__main__":
    run(Fast, strand_takes)
    run(RulesTwo, discard)
    run(RulesTwo, narrow)
    run(RulesTwo, lambda venue: record(venue, "rules-2-"))
