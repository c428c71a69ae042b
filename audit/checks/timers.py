"""Holders take turns at dead-man switches that are due together."""

from collections import Counter
from collections.abc import Iterator

from audit.history import History


def fair_timers(history: History) -> Iterator[str]:
    """A switch shows that it has fired by its sweep, or else the first order that it removes."""
    holders: dict[int, int] = {}
    armed: dict[int, int] = {}
    passed_by: dict[int, Counter[int]] = {}
    """By sender, how many of each holder's switches have fired since its own fell due."""
    for height, block in history.blocks.items():
        for record in block.records:
            if record.kind == "Ran" and record.effect.kind != "Rejected":
                sender, action = record.entry.sender, record.entry.action
                if action.kind == "MintAgent":
                    holders[record.effect.sender] = sender
                elif action.kind == "DeadMan":
                    armed.pop(sender, None)
                    if action.at is not None:
                        armed[sender], passed_by[sender] = action.at, Counter()
            elif record.kind in ("Removed", "Sweep"):
                sweep = record.value if record.kind == "Sweep" else record
                sender = getattr(sweep, "order", sweep).sender
                if sweep.cause.kind != "DeadMan" or armed.pop(sender, None) is None:
                    continue
                holder, ahead = holders.get(sender, sender), passed_by[sender]
                if not ahead[holder] and max(ahead.values(), default=0) > 1:
                    yield f"in block {height}, {sender}'s switch had waited for {dict(ahead)}"
                for waiting, at in armed.items():
                    passed_by[waiting][holder] += at < block.header.time
