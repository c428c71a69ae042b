"""Plays a workload for many minutes with a store, and shows each node's memory and disk.

    PYTHONPATH=sdk/python/src target/clients/sdk/bin/python scripts/soak.py BINARY WORKLOAD MINUTES

The whole record would not fit, so it is thrown away as it is written. A sample of senders trades beside the load
instead. They time how soon a fill can be read, and at the end compare what they were told with the stored past.
It needs SeaweedFS's `weed` on the PATH, and exits 1 on any difference.
"""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field, replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import tidewater as tw
from tidewater import actions, outcomes

MARKET, PRICE, ONE = "SAMPLE", Decimal(100), Decimal(1)
PAIRS, SPAN_BLOCKS, SHOW_EVERY_S = 10, 512, 30
# The load goes on while the sample is checked.
CHECKING_S = 600
LEAST_FREE_BYTES = 6 << 30
HOST = "127.0.83.33"
STORE = {
    "TIDEWATER_STORE": "s3://record/soak",
    "AWS_ENDPOINT_URL": f"http://{HOST}:8333",
    "AWS_ACCESS_KEY_ID": "soak",
    "AWS_SECRET_ACCESS_KEY": "only-for-this-soak",
    "NO_PROXY": "*",
}


@dataclass
class Trader:
    sender: tw.Sender
    account: int
    told: list[tuple[tw.Pending, outcomes.Outcome]] = field(default_factory=list)

    async def execute(self, action: actions.Action) -> outcomes.Outcome:
        pending = await self.sender.submit(action)
        self.told.append((pending, await pending))
        return self.told[-1][1]

    async def rows(self, read: Callable[..., Awaitable[Any]]) -> list[Any]:
        page = await read(self.account)
        rows = list(page.rows)
        while page.more:
            page = await read(self.account, after=rows[-1].cursor)
            rows += page.rows
        return rows

    async def differences(self) -> list[str]:
        # Its outcome makes the reads wait for its block.
        await self.execute(actions.Withdraw(self.account, amount=ONE))
        found = []
        for pending, told in self.told[::10]:
            fate = await self.sender.fate(pending.key)
            ran = (fate.outcome.height, fate.outcome.effect) if isinstance(fate, outcomes.Ran) else None
            if ran != (told.height, told.effect):
                found.append(f"{pending.key} was told {told}, and is now {fate}")
        view, fills = await self.sender.account(self.account), await self.rows(self.sender.fill_history)
        if sum(it.amount for it in await self.rows(self.sender.ledger)) != view.balance:
            found.append(f"the ledger of account {self.account} is not its balance")
        if sum(it.size if it.side == "buy" else -it.size for it in fills) != sum(it.size for it in view.positions):
            found.append(f"the fills of account {self.account} are not its position")
        taken = sum(it.effect.filled for _, it in self.told if isinstance(it.effect, outcomes.Placed))
        if sum(it.size for it in fills if not it.maker) != taken:
            found.append(f"the fills of account {self.account} are not what it was told")
        return found


async def enrol(client: tw.Client, operator: tw.Sender) -> Trader:
    key = tw.SigningKey.generate()
    await operator.execute(actions.Onboard(key.public_key))
    sender = await client.login(key)
    opened = (await operator.execute(actions.OpenAccount(sender.id, Decimal(10**6)))).effect
    assert isinstance(opened, outcomes.Opened), opened
    return Trader(sender, opened.account)


async def trade(maker: Trader, taker: Trader, oracle: tw.Sender, ended: asyncio.Event) -> list[float]:
    """Returns the seconds from each take's outcome until its fill could be read."""
    waits_s = []
    while not ended.is_set():
        await asyncio.sleep(2)
        with contextlib.suppress(tw.Refused, tw.Expired):
            await oracle.execute(actions.Prices({MARKET: PRICE}))
            await maker.execute(tw.Place(tw.Order(maker.account, MARKET, "sell", ONE, PRICE)))
            took = await taker.execute(
                tw.Place(tw.Order(taker.account, MARKET, "buy", ONE, PRICE, "immediate_or_cancel"))
            )
            if isinstance(took.effect, outcomes.Placed) and took.effect.filled:
                began = time.monotonic()
                (row,) = (await taker.sender.fill_history(taker.account, newest_first=True, limit=1)).rows
                assert row.order and row.order.key == taker.told[-1][0].key, row
                waits_s.append(time.monotonic() - began)
    return waits_s


def megabytes(*folders: Path) -> int:
    return int(subprocess.run(["du", "-smc", *folders], capture_output=True).stdout.split()[-2])


def resident_mb(folder: Path) -> dict[str, int]:
    """Of the largest process in each role."""
    most: dict[str, int] = {}
    for line in subprocess.check_output(["ps", "-eww", "-o", "rss=,args="], text=True).splitlines():
        if str(folder) in line and (role := re.search(r" node (\w+)-", line)):
            most[role[1]] = max(most.get(role[1], 0), int(line.split()[0]) >> 10)
    return most


def discard_record(folder: Path, bench: subprocess.Popen[bytes]) -> None:
    while bench.poll() is None:
        for file in (folder / "history").iterdir():
            subprocess.run(["fallocate", "-p", "-l", str(file.stat().st_size + 1), file], check=True)
        time.sleep(2)


def watch(folder: Path, bench: subprocess.Popen[bytes], seconds: int) -> None:
    began = time.monotonic()
    for turn in range(1, seconds // 5 + 1):
        time.sleep(max(0, began + 5 * turn - time.monotonic()))
        assert bench.poll() is None, (folder / "bench.log").read_text()
        if 5 * turn % SHOW_EVERY_S == 0:
            data = folder / "venue/data"
            disk = max(megabytes(*data.glob(f"*[ry]-{replica}*")) for replica in range(7))
            load = (folder / "bench.log").read_text().splitlines()[-1]
            memory, stored = resident_mb(folder), megabytes(folder / "store")
            print(f"{5 * turn} s: MB of memory {memory}, of disk {disk}, stored {stored}. {load}", flush=True)
        if shutil.disk_usage(folder).free < LEAST_FREE_BYTES:
            return print("The disk is nearly full, so it ends here.")


async def sample(folder: Path, bench: subprocess.Popen[bytes], seconds: int) -> bool:
    async with tw.Client(replace(tw.Options.from_folder(folder / "venue"), patience_s=60)) as client:
        operator, oracle = [
            await client.login(tw.SigningKey.read(folder / f"venue/secrets/{it}.key")) for it in ("operator", "oracle")
        ]
        await operator.execute(actions.ListMarket(actions.MarketSpec(MARKET, ONE, ONE, ONE, 1000, 20, 0, 100, PRICE)))
        traders, ended = [await enrol(client, operator) for _ in range(2 * PAIRS)], asyncio.Event()
        trading = asyncio.gather(*(trade(traders[it], traders[PAIRS + it], oracle, ended) for it in range(PAIRS)))
        await asyncio.to_thread(watch, folder, bench, seconds)
        ended.set()
        waits_s = sorted(it for waits in await trading for it in waits)
        quantiles = [round(waits_s[int(it * (len(waits_s) - 1))], 2) for it in (0.5, 0.99, 1)]
        print(f"{len(waits_s)} fills were read after {quantiles} s: the median, the p99 and the most.", flush=True)
        found = [it for some in await asyncio.gather(*(it.differences() for it in traders)) for it in some]
        print(*found, f"{len(found)} differences, among {len(traders)} senders.", sep="\n")
        return not found


@contextlib.contextmanager
def running(words: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("w") as file:
        process = subprocess.Popen(
            words, cwd=log.parent, env=os.environ | STORE, stdout=file, stderr=file, process_group=0
        )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def make_bucket() -> None:
    """Waits for the store to start."""
    curl = "curl -sf --retry 60 --retry-all-errors --retry-delay 1 --noproxy * --aws-sigv4 aws:amz:us-east-1:s3"
    curl += " -H x-amz-content-sha256:UNSIGNED-PAYLOAD -X PUT -u {AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}"
    subprocess.run([*curl.format(**STORE).split(), f"{STORE['AWS_ENDPOINT_URL']}/record"], check=True)


def main(binary: str, workload: str, minutes: str) -> bool:
    seconds = int(60 * float(minutes))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        folder = Path(name)
        text = re.sub(r"(?m)^seconds = .*", f"seconds = {seconds + CHECKING_S}", Path(workload).read_text())
        (folder / "load.toml").write_text(text.replace("[venue]", f"[venue]\nspan_blocks = {SPAN_BLOCKS}"))
        keys = {"accessKey": STORE["AWS_ACCESS_KEY_ID"], "secretKey": STORE["AWS_SECRET_ACCESS_KEY"]}
        (folder / "s3.json").write_text(
            json.dumps({"identities": [{"name": "soak", "credentials": [keys], "actions": ["Admin"]}]})
        )
        (folder / "store").mkdir()
        weed = f"weed server -s3 -s3.config=s3.json -s3.port.iceberg=0 -dir=store -ip={HOST} -ip.bind={HOST}"
        weed += " -master.telemetry=false -master.electionTimeout=1s -volume.max=64"
        play = ["bench", "load.toml", "--history", "history", "--keep", str(folder / "venue")]
        with (
            running(weed.split(), folder / "weed.log"),
            running([os.path.abspath(binary), *play], folder / "bench.log") as bench,
        ):
            make_bucket()
            while "playing" not in (said := (folder / "bench.log").read_text()):
                assert bench.poll() is None, said
                time.sleep(0.5)
            threading.Thread(target=discard_record, args=(folder, bench), daemon=True).start()
            return asyncio.run(sample(folder, bench, seconds))


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
