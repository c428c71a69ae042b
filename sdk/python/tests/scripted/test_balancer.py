"""Several gateways behind one address."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from gateway import Json, Venue, two_gateways

import tidewater as tw

RAN: Json = {"type": "outcome", "outcome": {"height": 101, "effect": {"type": "done"}}}
UNAVAILABLE: Json = {"type": "refused", "error": {"code": "unavailable", "message": "no"}}


class Balancer:
    def __init__(self, venue: Venue) -> None:
        self.venue, self.address = venue, ""
        self.chosen = 0
        """The gateway that gets new connections."""

    async def forward(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 16):
                    sink.write(data)

        host, port = self.venue.options.gateways[self.chosen].split(":")
        far_reader, far_writer = await asyncio.open_connection(host, int(port))
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))


@pytest.fixture
async def balancer(tmp_path: Path) -> AsyncIterator[Balancer]:
    async with two_gateways(tmp_path) as venue:
        balancer = Balancer(venue)
        server = await asyncio.start_server(balancer.forward, "127.0.0.1", 0)
        balancer.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        yield balancer
        server.close()


@pytest.mark.parametrize("trouble", [UNAVAILABLE, {"type": "in_doubt"}])
async def test_a_message_reaches_another_gateway_behind_the_same_address(
    balancer: Balancer, trouble: Json
) -> None:
    sender, first = await balancer.venue.login(gateways=[balancer.address])
    balancer.chosen = 1
    pending, peers = await sender.submit(tw.actions.AddAccount()), [first]
    while (peer := await balancer.venue.next_asked(peers)).gateway == 0:
        await peer.judge(trouble)
    await peer.judge(RAN)
    assert (await pending).height == 101


async def test_a_gateway_with_no_new_block_is_kept_until_the_address_leads_to_another(
    balancer: Balancer,
) -> None:
    sender, first = await balancer.venue.login(gateways=[balancer.address], silence_s=1)
    pending = await sender.submit(tw.actions.AddAccount())
    async with asyncio.timeout(50):
        for _ in range(2):
            await balancer.venue.peers.get()
        await first.judge(RAN)
        assert (await pending).height == 101
        balancer.chosen = 1
        await first.socket.wait_closed()


async def test_each_address_of_a_name_is_tried_though_one_is_silent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Its queue is full, so it answers nobody else.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):
        async with two_gateways(tmp_path) as venue:
            ports = [int(address.split(":")[1]) for address in venue.options.gateways]
            tcp = (socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "")
            found = [(*tcp, ("127.0.0.1", port)) for port in (silent.getsockname()[1], *ports)]
            monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(found))
            reached = {(await venue.login(gateways=["gateway.test:1"]))[1].gateway for _ in range(30)}
            assert reached == {0, 1}
