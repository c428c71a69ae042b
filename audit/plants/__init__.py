"""Shows that the checks can fail: each plant spoils a real history, and its check must object.

A plant that finds nothing to spoil fails too, since the run then proved nothing about it.
"""

import os
from collections.abc import Iterator

from audit.checks import Check
from audit.history import History
from audit.plants import owners, records, replies, service, trading
from audit.plants.tools import PLANTS, Plant

__all__ = ["missed", "owners", "records", "replies", "service", "trading"]

AT_ONCE = 4


def _try(history: History, check: Check, plant: Plant, before: set[str]) -> int:
    """Spoils a forked copy of the history. The child exits 0 if the check objects."""
    if (child := os.fork()) == 0:
        caught = False
        try:
            plant(history)
            caught = any(how not in before for how in check(history))
        finally:
            os._exit(0 if caught else 1)
    return child


def missed(history: History, found: dict[Check, list[str]]) -> Iterator[str]:
    """The plants that their checks let through."""
    plants = [(check, plant) for check, plant in PLANTS if check in found]
    for start in range(0, len(plants), AT_ONCE):
        some = plants[start : start + AT_ONCE]
        children = {plant: _try(history, check, plant, set(found[check])) for check, plant in some}
        for plant, child in children.items():
            if os.waitpid(child, 0)[1] != 0:
                yield plant.__name__.replace("_", " ")
