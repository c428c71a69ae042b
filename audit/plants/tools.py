"""The list of plants, and ways to find something to spoil."""

from collections.abc import Callable

from audit.checks import Check
from audit.client.wire import Value, variant
from audit.history import Exchange, History

Plant = Callable[[History], None]
PLANTS: list[tuple[Check, Plant]] = []


def breaks(check: Check) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.append((check, plant))


def served(history: History) -> Exchange:
    """An order that ran from its only copy, on a connection that lasted."""
    return next(
        copy
        for copy in reversed(history.copies)
        if copy.verdict.kind == "Outcome"
        and copy.verdict.outcome.effect.kind == "Placed"
        and len(history.copies_of[copy.name]) == 1
        and not copy.session.broken
    )


def first_ran(history: History, effect: str) -> tuple[int, Value]:
    return next((h, r) for h, r in history.records("Ran") if r.effect.kind == effect)


def insert(history: History, height: int, sender: int, action: Value, effect: Value) -> None:
    entry = Value(sender=sender, key=b"\xfe" * 16, action=action)
    history.blocks[height].records.insert(0, variant("Ran", entry=entry, effect=effect))


def first_fill(history: History) -> tuple[int, Value]:
    return next((h, r.value) for h, r in history.records("Fill") if r.value.maker.order)
