"""What a message is charged, by the rule of docs/admission.md."""

from collections.abc import Iterator

from audit.checks.actions import is_closing, list_price, may_take
from audit.history import History, name_of, show

FREE_STEPS, STEPS_PER_ORDER_TRADED = 32, 8
MET_BUT_NOT_FILLED = ("SelfTrade", "ReduceOnly", "Margin")


def cost(history: History) -> Iterator[str]:
    """A rejected take leaves no record of what it met. Dead orders must add nothing."""
    for block in history.blocks.values():
        # A take may also stop at one order of its own account.
        filled, met = 0, 1
        for record in block.records:
            if record.kind == "Fill":
                filled, met = filled + bool(record.value.taker.order), met + 1
            elif record.kind == "Removed":
                met += record.cause.kind in MET_BUT_NOT_FILLED
            elif record.kind == "Ran":
                name, action = name_of(record.entry), record.entry.action
                extra = history.costs.get(name, list_price(action)) - list_price(action)
                least, most = (
                    max(0, STEPS_PER_ORDER_TRADED * n - FREE_STEPS) for n in (filled, met)
                )
                is_judged = record.effect.kind == "Placed" or not may_take(action)
                pays = may_take(action) and not is_closing(action)
                if name in history.cut and not pays:
                    yield f"{show(name)} was cut, and may never be"
                if is_judged and not least * pays <= extra <= most * pays:
                    yield f"{show(name)} had {filled} fills, and cost {extra} over its list price"
                filled, met = 0, 1
