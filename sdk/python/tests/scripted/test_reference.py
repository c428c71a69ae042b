import inspect
import re
from pathlib import Path

import tidewater as tw


def test_the_reference_names_every_export_and_every_method() -> None:
    words = set(re.findall(r"\w+", (Path(__file__).parents[2] / "REFERENCE.md").read_text()))
    classes = (tw.Client, tw.Sender, tw.Pending)
    methods = {name for it in classes for name, _ in inspect.getmembers(it, inspect.isfunction)}
    assert {name for name in {*tw.__all__, *methods} if not name.startswith("_")} - words == set()
