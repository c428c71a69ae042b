"""The copies in flight, and when each is next reviewed.

Most are answered before their first review, so all that wait for that share one timer."""

import asyncio
from collections import OrderedDict
from typing import Protocol

from ._pair import Pair


class Watched(Protocol):
    def review(self) -> None:
        """Calls either `review_again` or `remove`."""


class Unanswered:
    def __init__(self, pair: Pair) -> None:
        self._pair = pair
        self._unreviewed: OrderedDict[Watched, float] = OrderedDict()
        """Each with the time when it was sent."""
        self._timer: asyncio.TimerHandle | None = None
        self._reviewed: dict[Watched, asyncio.TimerHandle] = {}

    def add(self, copy: Watched, sent_s: float) -> None:
        self._unreviewed[copy] = sent_s
        self._wake_by(self._pair.review_at_s(sent_s))

    def review_again(self, copy: Watched, at_s: float) -> None:
        self._unreviewed.pop(copy, None)
        if earlier := self._reviewed.get(copy):
            earlier.cancel()
        self._reviewed[copy] = asyncio.get_running_loop().call_at(at_s, copy.review)

    def remove(self, copy: Watched) -> None:
        if self._unreviewed.pop(copy, None) is None and (timer := self._reviewed.pop(copy, None)):
            timer.cancel()

    def review_all(self) -> None:
        """The oldest first."""
        for copy in [*self._reviewed, *self._unreviewed]:
            copy.review()

    def _wake_by(self, at_s: float) -> None:
        if self._timer:
            if self._timer.when() <= at_s:
                return
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_at(at_s, self._review_due)

    def _review_due(self) -> None:
        self._timer, now_s = None, asyncio.get_running_loop().time()
        while self._unreviewed:
            copy, sent_s = next(iter(self._unreviewed.items()))
            if (at_s := self._pair.review_at_s(sent_s)) > now_s:
                self._wake_by(at_s)
                return
            copy.review()
