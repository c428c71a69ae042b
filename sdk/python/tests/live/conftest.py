"""These tests need a running venue with the keys of `tidewater up`, in the folder $TIDEWATER_DIR."""

import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from pathlib import Path

import pytest

from tidewater import Client, Options, Sender, SigningKey


@pytest.fixture(autouse=True)
def clear_of_the_hour() -> None:
    """Funding changes balances as each hour ends, and candles begin anew."""
    if (left_s := -time.time() % 3600) < 60:
        time.sleep(left_s + 1)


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
