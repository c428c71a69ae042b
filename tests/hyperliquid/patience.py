"""What a client must wait for, by the venue's own rules, so that no test depends on the machine's speed."""

import json
import os
import ssl
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

FOLDER = Path(os.environ["TIDEWATER_DIR"])
CA = str(FOLDER / "ca.pem")
CLUSTER = tomllib.loads((FOLDER / "cluster.toml").read_text())
GATEWAYS = [f"https://{it['http']}" for it in CLUSTER["gateway"]]
# Only a hang lasts this long.
PATIENCE_S = 60

_opener = urllib.request.build_opener(
    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=CA))
)
_writers: set[object] = set()


def until(is_so: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_S
    while not is_so():
        assert time.monotonic() < end
        time.sleep(0.02)


def _get(url: str) -> Any:
    with _opener.open(url, timeout=PATIENCE_S) as answer:
        return json.load(answer)


def _heights() -> list[float]:
    reports = [it for replica in CLUSTER["replica"] for it in _get(f"http://{replica['admin']}/status")]
    metrics = [it for report in reports if report["node"].startswith("executor") for it in report["status"]["metrics"]]
    return [it["value"] for it in metrics if it["name"] == "height"]


def take_turn(connection: object, *, writes: bool) -> None:
    """A read reflects only the outcomes of its own connection, so this waits until every replica has run the others'.
    What a test sends from another thread is meant to race."""
    if threading.current_thread() is not threading.main_thread():
        return
    if _writers - {connection}:
        newest = max(_heights())
        until(lambda: min(_heights()) > newest)
        _writers.clear()
    if writes:
        _writers.add(connection)


def is_open() -> bool:
    """A stall of a second is an outage, after which nothing may take liquidity for a while."""
    try:
        return _get(f"{GATEWAYS[0]}/v1/status")["status"]["reopening_until_ms"] is None
    except HTTPError as error:
        assert error.code == 503
        return False
