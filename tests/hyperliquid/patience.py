"""What the tests wait for, so that none depends on the machine's speed. Nothing is ever sent again."""

import json
import os
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

FOLDER = Path(os.environ["TIDEWATER_DIR"])
CA = str(FOLDER / "ca.pem")
CLUSTER = tomllib.loads((FOLDER / "cluster.toml").read_text())
GATEWAYS = [f"https://{it['http']}" for it in CLUSTER["gateway"]]
# Only a hang lasts this long.
PATIENCE_S = 60

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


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


def settle() -> None:
    """Waits until every replica has run all that anybody has been told, so that any other connection reads it too."""
    newest = max(_heights())
    until(lambda: min(_heights()) > newest)
