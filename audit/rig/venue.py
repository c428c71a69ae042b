"""The venue's processes, one `tidewater node` each."""

import asyncio
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from audit.client.keys import Signer
from audit.rig.layout import HOST, Node, Table, lay_out
from audit.rig.relay import Link, Relay

PATIENCE_S = 180
"""Tells a venue that is stuck from one that is slow. No promise is timed by it."""

DIES_WITH_US = ["setpriv", "--pdeathsig", "KILL"]


class StuckError(Exception):
    """The venue did not come back from a fault that it must survive."""


async def pause(processes: list[subprocess.Popen[bytes]]) -> None:
    """Returns once every thread has stopped. On a busy machine, that is well after the signal."""
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    states = os.WSTOPPED | os.WEXITED | os.WNOWAIT | os.WNOHANG
    for process in processes:
        while process.poll() is None and os.waitid(os.P_PID, process.pid, states) is None:
            await asyncio.sleep(0.001)


class Venue:
    def __init__(self, binary: Path, folder: Path, hosts: Table, relayed: list[int]) -> None:
        self.binary, self.folder, self.cuttable = binary, folder, relayed
        self._relay = Relay()
        self.nodes = lay_out(binary, folder, hosts, self._relay, relayed)
        self.ports = [node.clients_port for node in self.nodes if node.clients_port]
        self.http_ports = [node.http_port for node in self.nodes if node.http_port]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._clock = folder / "clock.so"
        source = Path(__file__).with_name("clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", self._clock, "-ldl"], check=True)
        self._relay.start()

    def signer(self, name: str) -> Signer:
        return Signer(bytes.fromhex((self.folder / "secrets" / f"{name}.key").read_text()))

    def of(self, replicas: Iterable[int]) -> list[Node]:
        return [node for replica in replicas for node in self.nodes if node.replica == replica]

    def start(self, nodes: Iterable[Node], clock_shift_s: int = 0) -> None:
        shift = {"LD_PRELOAD": str(self._clock), "AUDIT_CLOCK_SHIFT_S": str(clock_shift_s)}
        for node in nodes:
            with (node.folder / "log").open("a") as log:
                self._processes[node.name] = subprocess.Popen(
                    [*DIES_WITH_US, *self._program(node), "node", node.name, "--dir", node.folder],
                    env=os.environ | shift if clock_shift_s else None,
                    stdout=log,
                    stderr=log,
                )

    def _program(self, node: Node) -> list[str | Path]:
        return [self.binary]

    def cut(self, links: set[Link], *, reset: bool = False) -> None:
        self._relay.cut(links, reset=reset)

    def signal(self, nodes: Iterable[Node], number: signal.Signals) -> None:
        for node in nodes:
            self._processes[node.name].send_signal(number)

    async def pause(self, nodes: list[Node]) -> None:
        await pause([self._processes[node.name] for node in nodes])

    async def kill(self, nodes: list[Node]) -> None:
        self._expect_running()
        self.signal(nodes, signal.SIGKILL)
        for process in [self._processes.pop(node.name) for node in nodes]:
            await asyncio.to_thread(process.wait)

    async def drain(self, nodes: list[Node]) -> None:
        self._expect_running()
        self.signal(nodes, signal.SIGTERM)
        for name, process in [(node.name, self._processes.pop(node.name)) for node in nodes]:
            if code := await asyncio.to_thread(process.wait, PATIENCE_S):
                raise StuckError(f"{name} exited with {code} on SIGTERM")

    def stop(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()

    def hold_ups(self) -> list[dict[str, int]]:
        """What the executors logged of each outage, and of each long gap."""
        logs = (log.read_text() for log in self.folder.glob("nodes/*/log"))
        lines = (line for log in logs for line in log.splitlines() if "makers were held up" in line)
        found = (re.findall(r'"(height|blocked_ms|outage_after_ms)":(\d+)[,}]', it) for it in lines)
        # A kill may have cut a line short.
        whole = ({name: int(number) for name, number in it} for it in found if len(it) == 3)
        return list({said["height"]: said for said in whole}.values())

    def _expect_running(self) -> None:
        for name, process in self._processes.items():
            if process.poll() is not None:
                last = (self.folder / "nodes" / name / "log").read_text().splitlines()[-3:]
                raise StuckError(f"{name} exited with {process.returncode}: {last}")

    async def until_ready(self, some: list[Node] | None = None) -> None:
        """Waits until every node, or each of `some`, says that it has caught up."""
        nodes = some or self.nodes
        give_up_s = time.monotonic() + PATIENCE_S
        while True:
            self._expect_running()
            pages = await asyncio.gather(*(page_of(node, "/ready") for node in nodes))
            waiting = {
                node.name: page.rpartition("\r\n")[2]
                for node, page in zip(nodes, pages, strict=True)
                if not re.match(r"HTTP/\S+ 200", page)
            }
            if not waiting:
                return
            if time.monotonic() > give_up_s:
                raise StuckError(f"not ready after {PATIENCE_S} s: {waiting}")
            await asyncio.sleep(0.2)

    async def until_fetched(self) -> None:
        """A node is ready before it has fetched its old blocks. Until then its archive has gaps."""
        give_up_s = time.monotonic() + PATIENCE_S
        for node in (it for it in self.nodes if it.name.startswith(("primary", "follower"))):
            done = re.compile(r"^tidewater_archive_fetching\S* 0", re.MULTILINE)
            while not done.search(await page_of(node, "/metrics")):
                self._expect_running()
                if time.monotonic() > give_up_s:
                    raise StuckError(f"{node.name} still fetches old blocks after {PATIENCE_S} s")
                await asyncio.sleep(0.2)

    async def leaders(self) -> list[int]:
        return [
            node.replica
            for node in self.nodes
            if node.replica is not None
            and node.name.startswith("primary")
            and re.search(r"^tidewater_leading\S* 1", await page_of(node, "/metrics"), re.MULTILINE)
        ]


async def page_of(node: Node, path: str) -> str:
    try:
        async with asyncio.timeout(10):
            reader, writer = await asyncio.open_connection(HOST, node.admin_port)
            writer.write(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            page = await reader.read()
            writer.close()
            return page.decode()
    except OSError as error:
        return repr(error)
