"""Makes the folders beside this file with the binary of release 0.1.0. README.md says how to run it."""

import asyncio
import itertools
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

from audit.client.keys import OPERATOR, Signer, new_key
from audit.client.wire import Value, decode, encode, variant

ALICE, BOB, AGENT = 2, 3, 5
HOUR_MS = 3_600_000
V = TypeVar("V", bound="Venue")


class Venue:
    """`tidewater up`, and one connection that writes down all that it is told."""

    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder
        self.given: list[str] = []
        self.ids = itertools.count()
        self.waiting: dict[int, asyncio.Future[Value]] = {}
        self.requests: dict[int, bytes] = {}
        self.logins: asyncio.Queue[Value] = asyncio.Queue()
        self.published = 0

    async def start(self, *flags: str, env: dict[str, str] | None = None) -> None:
        # On few cores the pace is slow, which keeps the logs small.
        up = ["taskset", "-c", "0-3", self.binary, "up", "--followers", "1", "--dir", str(self.folder), *flags]
        self.up = subprocess.Popen(up, stdout=subprocess.PIPE, text=True, env=env)
        assert self.up.stdout and any("Ctrl-C" in line for line in self.up.stdout)
        await self.connect()

    async def greet(self) -> None:
        """Release 0.1.0 needs nothing before a login."""

    async def furnish(self) -> None:
        """Uses what is new in the release."""

    async def connect(self) -> None:
        cluster = tomllib.loads((self.folder / "cluster.toml").read_text())
        host, port = cluster["gateway"][0]["clients"].split(":")
        trust = ssl.create_default_context(cafile=self.folder / "ca.pem")
        trust.verify_flags = ssl.VERIFY_DEFAULT
        self.reader, self.writer = await asyncio.open_connection(host, int(port), ssl=trust)
        self.challenge = decode("Reply", await self.read()).challenge
        self.listener = asyncio.create_task(self.listen())
        await self.greet()
        for name in ("operator", "alice", "bob", "agent"):
            await self.login(Signer(bytes.fromhex((self.folder / f"secrets/{name}.key").read_text())))
        await self.call("Subscribe", asker=OPERATOR, topic=variant("Headers"), **{"from": None})

    async def read(self) -> bytes:
        return await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4), "little"))

    def write(self, request: Value) -> bytes:
        frame = encode("Request", request)
        self.writer.write(encode("bytes", frame))
        return frame

    async def login(self, signer: Signer) -> None:
        certificate = self.writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        signature = signer.answer(self.challenge, certificate)
        self.write(variant("Login", version=1, public_key=signer.public_key, signature=signature))
        await self.logins.get()

    async def listen(self) -> None:
        while True:
            reply = decode("Reply", frame := await self.read())
            if reply.kind == "LoggedIn":
                self.logins.put_nowait(reply)
            else:
                self.given.append(f"{self.requests[reply.id].hex()} {frame.hex()}\n")
                self.published = reply.height if reply.kind == "Feed" else self.published
                if reply.id in self.waiting and not (reply.kind == "Copy" and reply.verdict.kind == "Ack"):
                    self.waiting.pop(reply.id).set_result(reply)

    def call(self, kind: str, **fields: Any) -> asyncio.Future[Value]:
        number = next(self.ids)
        self.requests[number] = self.write(variant(kind, id=number, **fields))
        return self.waiting.setdefault(number, asyncio.Future())

    def send(self, sender: int, action: Value, key: bytes | None = None) -> asyncio.Future[Value]:
        return self.call("Submit", entry=Value(sender=sender, key=key or new_key(), action=action))

    async def do(self, sender: int, action: Value) -> Value:
        effect: Value = (await self.send(sender, action)).verdict.outcome.effect
        assert effect.kind != "Rejected", (action, effect)
        return effect

    async def operate(self, kind: str, **fields: Any) -> Value:
        return await self.do(OPERATOR, variant("Operate", variant(kind, **fields)))

    def kill(self, pattern: str) -> None:
        """Kills the nodes whose names match."""
        tasks = Path(f"/proc/{self.up.pid}/task").iterdir()
        nodes = [pid for task in tasks for pid in (task / "children").read_text().split()]
        for pid in [pid for pid in nodes if re.search(pattern, Path(f"/proc/{pid}/cmdline").read_text())]:
            os.kill(int(pid), signal.SIGKILL)

    async def save(self, name: str) -> None:
        self.up.terminate()
        self.up.wait()
        await asyncio.gather(self.listener, return_exceptions=True)
        (self.folder / "given.txt").write_text("".join(self.given))
        self.given = [line for line in self.given if not line.startswith("02")]  # Queries get old.
        for log in self.folder.glob("data/*/log-*"):
            subprocess.run(["fallocate", "--dig-holes", log], check=True)
        pack = ["tar", "-cSf", str(Path(__file__).with_name(f"{name}.tar.xz")), "-C", str(self.folder)]
        options = ["-I", "xz -T1 --lzma2=preset=9,dict=256MiB", "--owner=0", "--group=0", "--sort=name"]
        subprocess.run([*pack, *options, "--exclude=logs", "."], check=True)


def order(account: int, market: int, side: str, price: int, size: int, time_in_force: str) -> Value:
    terms = {"time_in_force": variant(time_in_force), "self_trade": variant("CancelResting")}
    return Value(account=account, market=market, side=variant(side), reduce_only=False, price=price, size=size, **terms)


def place(*terms: Any) -> Value:
    return variant("Place", order(*terms))


async def set_up(venue: Venue) -> None:
    """Gives alice a bit of everything, which nothing changes later."""
    await venue.do(ALICE, place(0, 0, "Buy", 50_100, 150, "ImmediateOrCancel"))
    await venue.do(ALICE, place(0, 1, "Sell", 39_900, 70, "ImmediateOrCancel"))
    await venue.do(ALICE, place(0, 0, "Buy", 49_999, 20, "PostOnly"))
    expires = int(time.time() * 1000) + 1_000_000 * HOUR_MS
    await venue.do(ALICE, variant("Grant", account=0, agent=AGENT, markets=[0], expires=expires))
    await venue.do(AGENT, place(0, 0, "Buy", 49_999, 30, "GoodTillCancelled"))
    await venue.do(BOB, place(1, 0, "Sell", 49_999, 5, "ImmediateOrCancel"))
    await venue.do(ALICE, variant("DeadMan", at=expires))
    await venue.do(ALICE, variant("Withdraw", account=0, amount=123_456_789))
    minted = Signer(bytes([1] * 32))
    await venue.do(ALICE, variant("MintAgent", public_key=minted.public_key, proof=minted.consent(ALICE)))
    await venue.operate("FundInsurance", amount=5_000_000)
    await venue.operate("Halt", market=7)
    await venue.operate("SetWeight", holder=ALICE, weight=3)
    await venue.operate("SetCapacity", per_second=900_000)


async def last_words(venue: Venue) -> None:
    """Reads alice's state, and leaves bob an order whose switch falls due while the venue is down."""
    for query in (
        variant("Account", account=0),
        variant("OpenOrders", account=0, after=None),
        variant("Markets"),
        variant("Policy"),
    ):
        await venue.call("Query", asker=OPERATOR, query=query)
    await venue.do(BOB, place(1, 2, "Buy", 19_000, 1, "PostOnly"))
    await venue.do(BOB, variant("DeadMan", at=int(time.time() * 1000) + 5_000))


async def load(venue: Venue, traders: list[tuple[int, int]], per_s: int, seconds: float) -> None:
    """Quotes, takes, replaces and cancels in markets 3 to 5, with no wait for replies."""
    quotes: list[tuple[int, int, bytes]] = []
    for _ in range(int(seconds * 200)):
        for _ in range(per_s // 200):
            (sender, account), key, roll = random.choice(traders), new_key(), random.random()
            side, sign = random.choice([("Buy", 1), ("Sell", -1)])
            terms = (random.randint(3, 5), side, 10_000 - sign * random.randint(0, 3), random.randint(1, 9))
            if roll < 0.35 or not quotes:
                action = place(account, *terms, "PostOnly")
            elif roll < 0.5:
                action = place(account, terms[0], side, 10_000 + sign, terms[3], "ImmediateOrCancel")
            elif roll < 0.51:
                action = variant("CancelAll", account=None, market=terms[0], agent=None)
            else:
                sender, account, old = quotes.pop(random.randrange(len(quotes)))
                replace = variant("Replace", old=old, order=order(account, *terms, "PostOnly"))
                action = replace if roll < 0.6 else variant("Cancel", order=old)
            if action.kind == "Replace" or roll < 0.35:
                quotes.append((sender, account, key))
            venue.send(sender, action, key)
        await asyncio.sleep(0.005)


async def record(venue: Venue, prefix: str = "") -> None:
    await venue.start()
    await set_up(venue)
    await venue.furnish()
    await last_words(venue)
    await venue.save(f"{prefix}stopped")

    cluster = venue.folder / "cluster.toml"
    cluster.write_text(cluster.read_text().replace("snapshot_every_ms = 20000", "snapshot_every_ms = 4000"))
    await venue.start()
    traders = []
    for number in range(8):
        signer = Signer(bytes([10 + number] * 32))
        sender = (await venue.operate("Onboard", public_key=signer.public_key, weight=1)).sender
        traders.append((sender, (await venue.operate("OpenAccount", owner=sender, deposit=10**12)).account))
        await venue.login(signer)
    venue.kill("(primary|worker)-6")
    await load(venue, traders, 200, 16)
    await last_words(venue)
    burst = asyncio.create_task(load(venue, traders, 3_000, 10))
    await asyncio.sleep(0.5)
    # The end comes just as a cancel is answered from a block that is still open.
    height = 0
    while height <= venue.published:
        height = (await venue.send(BOB, variant("Cancel", order=new_key()))).verdict.outcome.height
    venue.kill("")
    burst.cancel()
    await venue.save(f"{prefix}killed")


def run(kind: type[V], play: Callable[[V], Awaitable[None]]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        venue = kind(sys.argv[1], Path(scratch))
        try:
            asyncio.run(asyncio.wait_for(play(venue), 900))
        finally:
            venue.up.kill()


if __name__ == "__main__":
    run(Venue, record)
