"""The record of a run: every frame in both directions, and notes on what the audit did."""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from audit.client.wire import Value


class Recorder:
    """Writes one JSON object a line, with `at_s` in Unix seconds."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w")

    def write(self, kind: str, **fields: Any) -> None:
        print(json.dumps({"at_s": time.time(), "kind": kind, **fields}), file=self._file)

    def close(self) -> None:
        self._file.close()


def events(path: Path) -> Iterator[Value]:
    with path.open() as file:
        for line in file:
            yield Value(**json.loads(line))
