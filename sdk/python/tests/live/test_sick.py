"""A real gateway that is half broken, played by a proxy that holds its bytes back."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from decimal import Decimal as D
from pathlib import Path

import pytest

import tidewater as tw
from tidewater import outcomes

MARKET, ACCOUNT = "BTC-PERP", 1


class Proxy:
    def __init__(self, gateway: str, delay_s: float) -> None:
        self.gateway, self.address, self.delay_s = gateway, "", delay_s
        self.reads, self.writes, self.left = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.reads.set()
        self.writes.set()
        self.uses = 0

    async def serve(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        host, port = self.gateway.rsplit(":", 1)
        from_gateway, to_gateway = await asyncio.open_connection(host, int(port))

        async def copy(
            source: asyncio.StreamReader, sink: asyncio.StreamWriter, open_: asyncio.Event
        ) -> None:
            with contextlib.suppress(ConnectionError), contextlib.closing(sink):
                while data := await source.read(65536):
                    self.uses += 1
                    await asyncio.sleep(self.delay_s)
                    await open_.wait()
                    sink.write(data)
            self.left.set()

        await asyncio.gather(
            copy(from_client, to_gateway, self.reads), copy(from_gateway, to_client, self.writes)
        )


@contextlib.asynccontextmanager
async def proxy_to(folder: Path, gateway: int, delay_s: float = 0) -> AsyncIterator[Proxy]:
    proxy = Proxy(tw.Options.from_folder(folder).gateways[gateway], delay_s)
    server = await asyncio.start_server(proxy.serve, "127.0.0.1")
    proxy.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    yield proxy
    server.close()
    proxy.reads.set()
    proxy.writes.set()


@pytest.fixture
async def proxy(folder: Path) -> AsyncIterator[Proxy]:
    async with proxy_to(folder, 3) as proxy:
        yield proxy


@contextlib.asynccontextmanager
async def bob(
    folder: Path, proxy: Proxy, *, alone: bool, detour: str = "", hang_s: float = 120
) -> AsyncIterator[tuple[tw.Client, tw.Sender]]:
    options = tw.Options.from_folder(folder)
    gateways = [proxy.address] if alone else [proxy.address, detour or options.gateways[5]]
    # So long that only the second gateway's progress can move the client.
    options = replace(options, gateways=gateways, preferred=2, silence_s=600, patience_s=60)
    async with asyncio.timeout(hang_s), tw.Client(options) as client:
        yield client, await client.login(tw.SigningKey.read(folder / "secrets" / "bob.key"))


async def rest(sender: tw.Sender) -> tw.Pending:
    order = await sender.submit(
        tw.Place(tw.Order(ACCOUNT, MARKET, "buy", D("0.001"), D(49_000), "post_only"))
    )
    assert isinstance((await order).effect, outcomes.Placed)
    return order


async def test_an_order_is_cancelled_though_its_gateway_reads_nothing(folder: Path, proxy: Proxy) -> None:
    async with bob(folder, proxy, alone=False) as (_, sender):
        order, headers = await rest(sender), await sender.watch_headers()
        await anext(headers)
        proxy.reads.clear()
        assert (await sender.execute(tw.Cancel(order.key))).effect == outcomes.Cancelled(MARKET, D("0.001"))


async def test_a_gateway_that_runs_for_a_ninth_of_the_time_is_left(folder: Path, proxy: Proxy) -> None:
    async def limp() -> None:
        while True:
            for turn, span_s in ((asyncio.Event.clear, 0.8), (asyncio.Event.set, 0.1)):
                turn(proxy.reads)
                turn(proxy.writes)
                await asyncio.sleep(span_s)

    async with (
        proxy_to(folder, 5, 0.025) as far,
        bob(folder, proxy, alone=False, detour=far.address) as (_, sender),
    ):
        limping = asyncio.create_task(limp())
        # It hangs up. If the other seems nearer in spite of the detour, it keeps this as a spare, unused for
        # three limps.
        uses, unused_since = proxy.uses, time.monotonic()
        while not proxy.left.is_set() and time.monotonic() < unused_since + 2.7:
            await sender.execute(tw.Cancel((await rest(sender)).key))
            if proxy.uses != uses:
                uses, unused_since = proxy.uses, time.monotonic()
        limping.cancel()


async def test_an_order_that_arrives_after_its_own_deadline_does_not_run(folder: Path, proxy: Proxy) -> None:
    async with bob(folder, proxy, alone=True) as (client, sender):
        proxy.reads.clear()
        size, soon_ms = D("0.001"), client.now_ms() + 100
        order = tw.Order(ACCOUNT, MARKET, "buy", size, D(50_000), "immediate_or_cancel", deadline_ms=soon_ms)
        pending = await sender.submit(tw.Place(order))
        await asyncio.sleep(1.5)
        proxy.reads.set()
        effect = (await pending).effect
        assert isinstance(effect, outcomes.Rejected)
        assert effect.reason == "late"


async def test_a_subscription_past_the_holders_limit_fails(folder: Path, proxy: Proxy) -> None:
    # It takes two thousand steps, each under the client's own patience.
    async with bob(folder, proxy, alone=True, hang_s=1200) as (client, sender):
        start = await client.height()
        within = [await sender.watch_headers(start) for _ in range(1024)]
        # One that met the limit on queries takes its place only when it is read.
        for subscription in within:
            await anext(subscription)
        with pytest.raises(tw.QueryFailed, match="subscriptions"):
            await anext(await sender.watch_headers(start))
