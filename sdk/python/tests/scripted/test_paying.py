"""The manual's loop for paying withdrawals, run as it is printed."""

import ast
import asyncio
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

MANUAL = Path(__file__).parents[4] / "docs" / "past.md"


class EpochEndedError(Exception):
    pass


@dataclass
class Operator:
    """Lists withdrawals as the venue does. They are numbered by their places."""

    cursors: list[str]

    async def withdrawals(self, after: str | None = None) -> SimpleNamespace:
        if after is not None and after not in self.cursors:
            raise EpochEndedError
        first = 1 if after is None else self.cursors.index(after) + 2
        rows = [
            SimpleNamespace(cause=SimpleNamespace(number=number), cursor=cursor, account=0, amount=-1)
            for number, cursor in enumerate(self.cursors, 1)
        ]
        return SimpleNamespace(rows=rows[first - 1 :])


@dataclass
class Books:
    paid: list[tuple[Any, ...]] = field(default_factory=list)

    def last_number(self) -> int:
        return len(self.paid)

    def last_cursor(self) -> str | None:
        return self.paid[-1][1] if self.paid else None

    def pay(self, *payment: Any) -> None:
        self.paid.append(payment)


def follow_manual(operator: Operator, books: Books) -> None:
    loop = MANUAL.read_text().split("## Paying withdrawals out")[1].split("```")[1].removeprefix("python")
    code = compile(loop, MANUAL, "exec", flags=ast.PyCF_ALLOW_TOP_LEVEL_AWAIT)
    asyncio.run(eval(code, {"operator": operator, "books": books}))


def test_the_manuals_loop_pays_each_withdrawal_once_and_stops_at_one_that_was_undone() -> None:
    books = Books()
    for _ in range(2):
        follow_manual(Operator(["kept", "undone"]), books)
    restored = Operator(["kept", "new", "newer"])
    with pytest.raises(EpochEndedError):
        follow_manual(restored, books)
    books.paid.pop()
    follow_manual(restored, books)
    assert [payment[1] for payment in books.paid] == restored.cursors
