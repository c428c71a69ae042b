"""A logged-in key pair, and how it sends messages."""

import asyncio
import copy
import math
from collections import deque
from collections.abc import Generator, Iterable
from typing import Any
from uuid import UUID

from ._call import OLD_KEY_MS, Call, is_never_too_late
from ._chain_cancel import ChainCancel
from ._connection import Connection
from ._disconnect import Armed, Switch, may_rest
from ._fate import Pauses, Shared, Tracker, may_pass
from ._link import Link
from ._reader import Reader
from .actions import (
    Action,
    Amend,
    Cancel,
    CancelMany,
    Replace,
    traffic_class,
)
from .errors import Failure, FateUnknown, Refused, Unreachable
from .outcomes import Outcome, Problem, Rejected

_SENT_TOGETHER = 128
_NOT_COVERED = Problem("unavailable", "the venue has not confirmed the switch that cancels on disconnect")
_NO_ROOM = Problem("unavailable", "the client's window had no room for it in time")


class Pending:
    """A message on its way. Await it for its outcome. Dropping it, or cancelling the wait, stops nothing."""

    def __init__(self, key: UUID, fate: asyncio.Future[Outcome | Failure]) -> None:
        self.key = key
        """The message's key, which names the order if it is one."""
        self._fate = fate

    def __await__(self) -> Generator[Any, None, Outcome]:
        fate = yield from self.fate().__await__()
        if isinstance(fate, Failure):
            raise fate
        return fate

    def done(self) -> bool:
        """Whether it has its fate, so that awaiting it will not wait."""
        return self._fate.done()

    async def fate(self) -> Outcome | Failure:
        """As awaiting, but a `Failure` is returned rather than raised."""
        return self._fate.result() if self._fate.done() else await asyncio.shield(self._fate)


class Sender(Reader):
    """Made by `Client.login`. `id` is its sender number, and `holder` is whose share it draws on."""

    def __init__(self, link: Link, shared: Shared, sender: int, holder: int) -> None:
        super().__init__(link, shared.queries, sender)
        self.holder = holder
        self._shared = shared
        self._pauses: Pauses = {}
        self._switch: Switch | None = None
        self._armed = Armed()
        self._switching = asyncio.Lock()
        """A disarming that waits for the venue must not overtake a later arming."""

    async def execute(self, action: Action) -> Outcome:
        """Sends a message and waits for its outcome, or raises its `Failure`."""
        return await (await self.submit(action))

    async def execute_all(self, actions: Iterable[Action]) -> list[Outcome | Failure]:
        """Sends many messages without waiting for one another, and returns their fates in the same order.

        Retries can make them run in another order. All of them date from this call, so an order that finds no
        room within `retry_for_s` of it is refused. So is a malformed message."""
        in_flight: deque[Pending] = deque()
        fates = []
        keys, call = self._link.clock.reserve_keys(), Call(is_list=True)
        for count, (action, key) in enumerate(zip(actions, keys, strict=False), 1):
            try:
                pending = await self._start(action, key, call)
                is_old = self._link.clock.age_ms(pending.key) > OLD_KEY_MS
                if is_old and is_never_too_late(action, traffic_class(action)):
                    outliving = asyncio.create_task(self._outlive_key(pending, copy.deepcopy(action)))
                    pending = Pending(pending.key, outliving)
                in_flight.append(pending)
            except (AttributeError, TypeError, ValueError) as error:
                # Raising it would lose the fates of those that have been sent.
                fate: asyncio.Future[Outcome | Failure] = asyncio.Future()
                in_flight.append(Pending(key, fate))
                fate.set_result(Refused(key, Problem("invalid", str(error))))
            if count % _SENT_TOGETHER == 0:
                # These travel while the next are made.
                await asyncio.sleep(0)
                while in_flight and in_flight[0].done():
                    fates.append(await in_flight.popleft().fate())
        return fates + [await pending.fate() for pending in in_flight]

    async def _outlive_key(self, pending: Pending, action: Action) -> Outcome | Failure:
        """Sends the message again, under a fresh key, if its old one comes to nothing."""
        fate = await pending.fate()
        is_in_vain = may_pass(fate) and not isinstance(fate, FateUnknown)
        return await (await self.submit(action)).fate() if is_in_vain else fate

    async def submit(self, action: Action, *, key: UUID | None = None) -> Pending:
        """Sends a message under a fresh key. It waits only for room in the window.

        Pass `key` to send again what may have been sent before, as after a crash of this program. If it
        ran then, its fate is that first outcome."""
        if key is not None and not isinstance(key, UUID):
            raise TypeError(f"a key is a UUID, not a {type(key).__name__}")
        if key is None:
            return await self._start(action, self._link.clock.fresh_key(), Call())
        if not isinstance(action, Replace | Amend):
            return await self._start(action, key, Call(), is_resent=True)
        # A caller that chose the key can cancel it while it waits.
        self._shared.chains.add(self.id, key, action, is_resent=True)
        try:
            return await self._start(action, key, Call(), is_resent=True)
        finally:
            self._shared.chains.settle(key, None)

    async def _start(self, action: Action, key: UUID, call: Call, is_resent: bool = False) -> Pending:
        window = self._shared.windows[kind := traffic_class(action)]
        limit_s = None if is_never_too_late(action, kind) else self._link.options.retry_for_s
        if not await call.take_room(window, limit_s):
            return Pending(key, self._send(action, key, is_resent=is_resent, withheld=_NO_ROOM).fate)
        try:
            if limit_s is None and not is_resent:
                # After a sleep, its key may have expired before it was made.
                if self._link.clock.has_leapt():
                    await self._link.outlast_leap(call.at_s + self._link.options.patience_s)
                if self._link.clock.age_ms(key) > call.keeps_keys_ms:
                    key = self._link.clock.fresh_key()
            if isinstance(action, Cancel | CancelMany) and (
                chains := self._cancel_chains(action, key, is_resent, window)
            ):
                return chains
            must_wait = self._switch and may_rest(action) and not self._switch.covers(key)
            tracker = Tracker(
                self._link,
                self,
                self._shared,
                self._pauses,
                action,
                key if is_resent else None,
                window,
                key,
                called_s=None if limit_s is None else call.at_s,
                covered=self._covered if must_wait else None,
            )
        except BaseException:
            window.release()
            raise
        return Pending(tracker.key, tracker.fate)

    def _cancel_chains(
        self, action: Cancel | CancelMany, key: UUID, is_resent: bool, window: asyncio.Semaphore
    ) -> Pending | None:
        """`None` if it can go as any other message."""
        earlier = self._shared.chains.cancel(self.id, action)
        if not (earlier.orders or earlier.held or is_resent):
            return None
        fate: asyncio.Future[Outcome | Failure] = asyncio.get_running_loop().create_future()

        def ended(task: asyncio.Task[Outcome | Failure]) -> None:
            self._shared.tasks.discard(task)
            window.release()
            result = FateUnknown(key) if task.cancelled() else task.result()
            earlier.end_holds(isinstance(result, Outcome) and not isinstance(result.effect, Rejected))
            fate.set_result(result)

        try:
            cancel = ChainCancel(self._link, self, self._send, action, key, is_resent, earlier)
        except BaseException:
            earlier.end_holds(is_cancelled=False)
            raise
        self._shared.tasks.add(task := asyncio.create_task(cancel.settle()))
        task.add_done_callback(ended)
        return Pending(key, fate)

    def _send(
        self,
        action: Action,
        key: UUID | None,
        via: Connection | None = None,
        worth_s: float | None = None,
        *,
        is_resent: bool = False,
        withheld: Problem | None = None,
    ) -> Tracker:
        """Sends a message that takes no room in a window."""
        used = key if is_resent else None
        return Tracker(
            self._link,
            self,
            self._shared,
            self._pauses,
            action,
            used,
            fresh_key=key,
            withheld=withheld,
            via=via,
            worth_s=worth_s,
        )

    async def cancel_on_disconnect(self, timeout_s: float) -> None:
        """Has the venue cancel this sender's orders once it has not heard from this client for so long:
        because the program, its network or all of its gateways have failed, or the client was closed.

        That ends all of the sender's orders, even while another client of its key lives. While the switch is
        not known to be set, an order that may rest waits, and is refused once `retry_for_s` or `patience_s`
        has passed. If this raises `Unreachable`, it is in force all the same."""
        if not 0.1 <= timeout_s <= 86_400:
            raise ValueError("the timeout must be from 0.1 s to a day")
        async with self._switching:
            self._set_switch(Switch(self._link, self.id, self._armed, timeout_s, self._send))
        if (problem := await self._covered(None, math.inf)) is _NOT_COVERED:
            raise Unreachable(_NOT_COVERED.message)
        if problem:
            raise Refused(self._link.clock.fresh_key(), problem)

    async def keep_on_disconnect(self) -> Outcome:
        """Undoes `cancel_on_disconnect`, by disarming this client's switch. Until `finalize` the clients of a
        key share one. Renewals end even if this fails, so a switch that is armed then fires."""
        async with self._switching:
            self._set_switch(None)
            messages = await self._armed.disarming(self._link, self._send)
            sent = [Pending(key, self._send(action, key).fate) for action, key in messages]
            outcomes = [await pending for pending in sent]
            self._armed.plain = False
            return outcomes[-1]

    def _set_switch(self, switch: Switch | None) -> None:
        if self._switch:
            self._switch.end()
        self._switch = switch
        if switch:
            self._shared.tasks.add(switch.renewer)
            switch.renewer.add_done_callback(self._shared.tasks.discard)

    async def _covered(self, key: UUID | None, until_s: float) -> Problem | None:
        """Waits until the switch covers that key, or else a fresh one. It says why if it gives up."""
        until_s = min(until_s, asyncio.get_running_loop().time() + self._link.options.patience_s)
        try:
            async with asyncio.timeout_at(until_s):
                while switch := self._switch:
                    problem = await switch.covered(key)
                    if switch is self._switch:
                        return problem
        except TimeoutError:
            return _NOT_COVERED
        return None
