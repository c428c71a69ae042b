"""These tests need a running venue with the keys of `tidewater up`, in the folder $TIDEWATER_DIR."""

import os
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import pytest

from tidewater import Client, Options, Sender, SigningKey


@pytest.fixture
def folder() -> Path:
    return Path(os.environ["TIDEWATER_DIR"])


@pytest.fixture
async def client(folder: Path) -> AsyncIterator[Client]:
    async with Client(Options.from_folder(folder)) as client:
        yield client


@pytest.fixture
def login(client: Client, folder: Path) -> Callable[[str], Awaitable[Sender]]:
    return lambda name: client.login(SigningKey.read(folder / "secrets" / f"{name}.key"))
