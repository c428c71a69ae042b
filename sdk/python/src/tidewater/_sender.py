"""A logged-in key pair, and how it sends messages."""

import asyncio
from collections import deque
from collections.abc import Generator, Iterable
from typing import Any
from uuid import UUID

from ._chain_cancel import ChainCancel
from ._connection import Connection
from ._disconnect import Armed, Switch, may_rest
from ._fate import Pauses, Shared, Tracker
from ._link import Link
from ._reader import Reader
from .actions import Action, Amend, Cancel, CancelMany, Replace, traffic_class
from .errors import Failure, FateUnknown, Refused, Unreachable
from .outcomes import Outcome, Problem, Rejected

_SENT_TOGETHER = 128
_NOT_COVERED = Problem("unavailable", "the venue has not confirmed the switch that cancels on disconnect")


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

        Retries can make them run in another order."""
        in_flight: deque[Pending] = deque()
        fates = []
        for count, action in enumerate(actions, 1):
            in_flight.append(await self.submit(action))
            if count % _SENT_TOGETHER == 0:
                # These travel while the next are made.
                await asyncio.sleep(0)
                while in_flight and in_flight[0].done():
                    fates.append(await in_flight.popleft().fate())
        return fates + [await pending.fate() for pending in in_flight]

    async def submit(self, action: Action, *, key: UUID | None = None) -> Pending:
        """Sends a message under a fresh key. It waits only for room in the window, or
        for `cancel_on_disconnect`.

        Pass `key` to send again what may have been sent before, as after a crash of this program. If it
        ran then, its fate is that first outcome."""
        if key is not None and not isinstance(key, UUID):
            raise TypeError(f"a key is a UUID, not a {type(key).__name__}")
        if key is None or not isinstance(action, Replace | Amend):
            return await self._start(action, key)
        # A caller that chose the key can cancel it while it waits.
        self._shared.chains.add(self.id, key, action, is_resent=True)
        try:
            return await self._start(action, key)
        finally:
            self._shared.chains.settle(key, None)

    async def _start(self, action: Action, key: UUID | None) -> Pending:
        window = self._shared.windows[traffic_class(action)]
        await window.acquire()
        try:
            if isinstance(action, Cancel | CancelMany) and (
                chains := self._cancel_chains(action, key, window)
            ):
                return chains
            # The key is made after the wait, which would otherwise use up its lifetime.
            covered = await self._covered_key(key) if self._switch and may_rest(action) else None
            fresh, withheld = (None, covered) if isinstance(covered, Problem) else (covered, None)
            tracker = Tracker(
                self._link, self, self._shared, self._pauses, action, key, window, fresh, withheld=withheld
            )
        except BaseException:
            window.release()
            raise
        return Pending(tracker.key, tracker.fate)

    def _cancel_chains(
        self, action: Cancel | CancelMany, used_key: UUID | None, window: asyncio.Semaphore
    ) -> Pending | None:
        """`None` if it can go as any other message."""
        earlier = self._shared.chains.cancel(self.id, action)
        if not (earlier.orders or earlier.held or used_key):
            return None
        key = used_key or self._link.clock.fresh_key()
        fate: asyncio.Future[Outcome | Failure] = asyncio.get_running_loop().create_future()

        def ended(task: asyncio.Task[Outcome | Failure]) -> None:
            self._shared.tasks.discard(task)
            window.release()
            result = FateUnknown(key) if task.cancelled() else task.result()
            earlier.end_holds(isinstance(result, Outcome) and not isinstance(result.effect, Rejected))
            fate.set_result(result)

        try:
            cancel = ChainCancel(self._link, self, self._send, action, key, used_key is not None, earlier)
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
    ) -> Tracker:
        """Sends a message of the client's own, which waits for no window."""
        used = key if is_resent else None
        return Tracker(
            self._link,
            self,
            self._shared,
            self._pauses,
            action,
            used,
            fresh_key=key,
            via=via,
            worth_s=worth_s,
        )

    async def cancel_on_disconnect(self, timeout_s: float) -> None:
        """Has the venue cancel this sender's orders once it has not heard from this client for so long:
        because the program, its network or all of its gateways have failed, or the client was closed.

        That ends all of the sender's orders, even while another client of its key lives. While the switch is
        not known to be set, an order that may rest waits, and is refused after the client's patience. If this
        raises `Unreachable`, it is in force all the same."""
        if not 0.1 <= timeout_s <= 86_400:
            raise ValueError("the timeout must be from 0.1 s to a day")
        async with self._switching:
            self._set_switch(Switch(self._link, self.id, self._armed, timeout_s, self._send))
        if (covered := await self._covered_key()) is _NOT_COVERED:
            raise Unreachable(_NOT_COVERED.message)
        if isinstance(covered, Problem):
            raise Refused(self._link.clock.fresh_key(), covered)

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

    async def _covered_key(self, given: UUID | None = None) -> UUID | Problem:
        try:
            async with asyncio.timeout(self._link.options.patience_s):
                while switch := self._switch:
                    key = await switch.covered_key(given)
                    if switch is self._switch:
                        return key
        except TimeoutError:
            return _NOT_COVERED
        return given or self._link.clock.fresh_key()
