"""Shows that the checks can fail: each plant spoils a real history, and its check must object.

If a plant finds nothing to spoil, the run has proved nothing about it.
"""

import os
import traceback
from collections.abc import Iterator
from enum import IntEnum

from audit.checks import Check
from audit.history import History
from audit.plants import owners, records, replies, service, trading
from audit.plants.tools import PLANTS, Plant

__all__ = ["missed", "owners", "records", "replies", "service", "trading"]

AT_ONCE = 4


class Result(IntEnum):
    CAUGHT = 0
    NOT_CAUGHT = 1
    NOTHING_TO_SPOIL = 2


def _judge(history: History, check: Check, plant: Plant, before: set[str]) -> Result:
    try:
        plant(history)
    except (StopIteration, IndexError, ValueError):
        return Result.NOTHING_TO_SPOIL
    return Result.CAUGHT if any(it not in before for it in check(history)) else Result.NOT_CAUGHT


def _try(history: History, check: Check, plant: Plant, before: set[str]) -> int:
    """Spoils a forked copy of the history. The child's exit code is the result."""
    if (child := os.fork()) == 0:
        result = Result.NOT_CAUGHT
        try:
            result = _judge(history, check, plant, before)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(result)
    return child


def sow(
    history: History, found: dict[Check, list[str]], plants: list[tuple[Check, Plant]]
) -> Iterator[tuple[Plant, int]]:
    """The result of each plant whose check has run."""
    plants = [(check, plant) for check, plant in plants if check in found]
    for start in range(0, len(plants), AT_ONCE):
        some = plants[start : start + AT_ONCE]
        children = {plant: _try(history, check, plant, set(found[check])) for check, plant in some}
        for plant, child in children.items():
            yield plant, os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def name(plant: Plant) -> str:
    return plant.__name__.replace("_", " ")


def missed(history: History, found: dict[Check, list[str]]) -> Iterator[str]:
    """The plants that their checks let through, or that found nothing to spoil."""
    return (name(it) for it, result in sow(history, found, PLANTS) if result != Result.CAUGHT)
