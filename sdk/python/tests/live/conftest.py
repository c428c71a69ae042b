"""These tests need a running venue with the keys of `tidewater up`, in the folder $TIDEWATER_DIR."""

import asyncio
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from tidewater import Client, Options, Outcome, Sender, SigningKey


@pytest.fixture(autouse=True)
def outlast_reopenings(monkeypatch: pytest.MonkeyPatch) -> None:
    """A stall of a second is an outage, after which the venue rejects takes for a while."""
    execute = Sender.execute

    async def patiently(*args: Any, **options: Any) -> Outcome:
        async with asyncio.timeout(120):
            while True:
                outcome = await execute(*args, **options)
                if getattr(outcome.effect, "reason", None) != "reopening":
                    return outcome
                await asyncio.sleep(0.2)

    monkeypatch.setattr(Sender, "execute", patiently)


@pytest.fixture
def folder() -> Path:
    return Path(os.environ["TIDEWATER_DIR"])


@pytest.fixture
async def client(folder: Path) -> AsyncIterator[Client]:
    async with Client(replace(Options.from_folder(folder), patience_s=60)) as client:
        yield client


@pytest.fixture
def login(client: Client, folder: Path) -> Callable[[str], Awaitable[Sender]]:
    return lambda name: client.login(SigningKey.read(folder / "secrets" / f"{name}.key"))
