"""An agent of alice's on an account of its own, and `tidewater mcp` for it, through FastMCP's own client.

The venue is the one in $TIDEWATER_DIR, where BTC-PERP stands at 50,000. $TIDEWATER names the binary.
"""

import json
import os
import secrets
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

from fastmcp import Client
from fastmcp.client.transports import StdioTransport

BINARY, FOLDER = os.environ["TIDEWATER"], os.environ["TIDEWATER_DIR"]
MARKET = "BTC-PERP"
Json = dict[str, Any]


def run(line: str, *more: str) -> Any:
    done = subprocess.run([BINARY, *line.split(), *more, "--json"], capture_output=True, text=True)
    assert done.returncode in (0, 1), done.stderr
    return json.loads(done.stdout)


def effect(line: str, *more: str) -> Json:
    return run(line, *more)["outcome"]["effect"]


def quote(bid: int = 49_999, ask: int = 50_001) -> None:
    """Makes bob's the only orders in the market, of 100 on each side."""
    effect("cancel-all")
    for account in run("accounts")["accounts"]:
        effect(f"cancel-all --account {account['id']}")
    assert effect(f"quote {MARKET} --bids 100@{bid} --asks 100@{ask} --as bob --account 1")["type"] == "quoted"


def order(order_id: str, **terms: object) -> Json:
    return {"order_id": order_id, "market": MARKET, "side": "buy", "size": "0.001", "type": "market", **terms}


class Tools:
    def __init__(self, client: Client[StdioTransport], pid_file: Path) -> None:
        self.client, self._pid_file = client, pid_file

    @property
    def pid(self) -> int:
        return int(self._pid_file.read_text())

    async def result(self, tool: str, **arguments: object) -> Json:
        result = await self.client.call_tool(tool, arguments, raise_on_error=False)
        said = result.structured_content
        assert said == json.loads(result.content[0].text)
        assert result.is_error == ("error" in said) == ("next" in said)
        return said

    async def __call__(self, tool: str, **arguments: object) -> Json:
        said = await self.result(tool, **arguments)
        assert "error" not in said, said
        return said

    async def refusal(self, tool: str, error: str, **arguments: object) -> Json:
        said = await self.result(tool, **arguments)
        assert said.get("error") == error, said
        return said

    async def insist(self, tool: str, **arguments: object) -> Json:
        """Repeats the call for as long as it is told to."""
        while "the same call" in (said := await self.result(tool, **arguments)).get("next", ""):
            pass
        assert "error" not in said, said
        return said


class Delegate:
    def __init__(self, scratch: Path) -> None:
        self.name, self._scratch = f"agent-{secrets.token_hex(4)}", scratch
        subprocess.run([BINARY, "keygen", self.name], check=True, capture_output=True)
        self.sender = effect(f"mint-agent {self.name}")["sender"]
        self.account = effect("add-account")["account"]
        effect(f"transfer 100000 {self.account}")

    def grant(self, limits: str = "--max-loss 10000") -> None:
        assert effect(f"grant {self.sender} --account {self.account} {limits}") == {"type": "done"}

    def position(self) -> Decimal:
        return sum(Decimal(it["size"]) for it in run(f"account --account {self.account}")["account"]["positions"])

    @asynccontextmanager
    async def serve(self, flags: str = "--trade") -> AsyncIterator[Tools]:
        pid_file = self._scratch / secrets.token_hex(4)
        words = [BINARY, "mcp", "--dir", FOLDER, "--as", self.name, *flags.split()]
        transport = StdioTransport("sh", ["-c", 'echo $$ >"$0"; exec "$@"', str(pid_file), *words], keep_alive=False)
        async with Client(transport) as client:
            yield Tools(client, pid_file)
