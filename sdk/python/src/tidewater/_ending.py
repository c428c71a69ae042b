"""Gives one fate to a cancel that takes earlier orders of its chain with it.

Each of those has a cancel of its own, and each of these parts may fail alone. The whole has failed only if no
part did anything. Otherwise those that failed are made again, and it is done when all have run."""

import asyncio
import copy
from collections.abc import Callable
from uuid import UUID

from ._chains import ChainLink, cancel_of, is_gone
from ._fate import Shared, Tracker, may_pass
from ._link import Link
from ._time import KEY_LIFETIME_MS, Backoff, created_ms
from .actions import Action, OrderName
from .errors import Failure, FateUnknown, KeyReused, Refused
from .outcomes import Committed, Fate, Outcome, Ran, Rejected, TooOld, Unseen

# How long the parts are still made again after their caller was told `FateUnknown`.
_LONGEST_PURSUIT_S = 60


def _did_nothing(part: Tracker) -> bool:
    if isinstance(fate := part.fate.result(), Outcome):
        return isinstance(fate.effect, Rejected) and fate.effect.reason == "order_gone"
    return not isinstance(fate, FateUnknown)


def _is_worth_repeating(part: Tracker) -> bool:
    return may_pass(fate := part.fate.result()) and not isinstance(fate, KeyReused)


class Ending:
    def __init__(
        self,
        link: Link,
        shared: Shared,
        sender: int,
        send: Callable[[Action, UUID | None], Tracker],
        cancel: Action,
        callers: Tracker,
        earlier: list[OrderName],
        held: list[ChainLink],
    ) -> None:
        """The caller's `cancel` is on its way. This sends the other parts at once."""
        self._link, self._shared, self._sender, self._send = link, shared, sender, send
        self._key, self._held = callers.key, held
        others = [cancel_of(sender, name) for name in earlier]
        self._parts = [callers, *(send(action, None) for action in others)]
        # Copied, so that no later change to it can make a retry differ.
        self._actions = [copy.deepcopy(cancel), *others]
        self.fate: asyncio.Future[Outcome | Failure] = asyncio.get_running_loop().create_future()
        self._note(Unseen())
        shared.tasks.add(task := asyncio.create_task(self._pursue()))
        task.add_done_callback(self._ended)

    def _note(self, fate: Fate | None) -> None:
        self._shared.chains.note_ending(self._sender, self._key, fate)

    def _report(self, fate: Outcome | Failure) -> None:
        if not self.fate.done():
            self.fate.set_result(fate)

    def _ended(self, task: asyncio.Task[None]) -> None:
        self._shared.tasks.discard(task)
        for chain_link in self._held:
            chain_link.release()
        self._report(FateUnknown(self._key))

    async def _pursue(self) -> None:
        await asyncio.wait([part.fate for part in self._parts])
        if isinstance(fate := self._parts[0].fate.result(), Failure) and all(map(_did_nothing, self._parts)):
            self._note(None)
            self._report(fate)
            return
        self._note(Committed())
        loop, backoff = asyncio.get_running_loop(), Backoff()
        patient_until_s = loop.time() + self._link.options.patience_s
        while (
            any(map(_is_worth_repeating, self._parts)) and loop.time() < patient_until_s + _LONGEST_PURSUIT_S
        ):
            if loop.time() >= patient_until_s:
                self._report(FateUnknown(self._key))
            await asyncio.sleep(backoff.next_wait_s())
            self._parts = [self._repeat(at, part) for at, part in enumerate(self._parts)]
            await asyncio.wait([part.fate for part in self._parts])
        fate, *others = (part.fate.result() for part in self._parts)
        # An outcome such as `ambiguous` claims nothing that the other parts could make untrue.
        if isinstance(fate, Outcome) and (all(map(is_gone, others)) or not is_gone(fate)):
            self._note(Ran(fate))
            self._report(fate)
        else:
            self._note(TooOld())

    def _repeat(self, at: int, part: Tracker) -> Tracker:
        """The caller's key is used for as long as it can run."""
        if not _is_worth_repeating(part):
            return part
        is_alive = self._link.clock.now_ms() < created_ms(part.key) + KEY_LIFETIME_MS
        keeps_key = at == 0 and is_alive and isinstance(part.fate.result(), Refused)
        return self._send(self._actions[at], part.key if keeps_key else None)
