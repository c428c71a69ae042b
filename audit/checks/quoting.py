"""Mass quotes, chains of replaces and large sweeps, judged on the replay's books."""

from collections.abc import Iterator

from audit.checks.actions import predecessor_of, quotes_of, rejection_of
from audit.checks.replay import Replay
from audit.client.keys import created_ms
from audit.client.wire import Value
from audit.history import History, Name, name_of

CLEARED_WITHIN_MS, LONGEST_GAP_MS = 2000, 250


class _Ladders(Replay):
    def __init__(self, history: History) -> None:
        self._newest: dict[tuple[int, int, int], bytes] = {}
        super().__init__(history)

    def _ran(self, name: Name, action: Value, effect: Value) -> None:
        placed = list(self._quoted)
        super()._ran(name, action, effect)
        if action.kind != "Quote":
            return
        ladder, rejection = action.value, rejection_of(effect)
        scope = name[0], ladder.account, ladder.market
        if rejection not in (None, "CancelsOnly"):
            if placed:
                self._object("ladders", name, f"placed quotes, and got {rejection}")
            return
        if name[1] < self._newest.get(scope, b""):
            self._object("ladders", name, "undid a ladder with a greater key")
        self._newest[scope] = name[1]
        slots = {"Buy": 0, "Sell": 0} if rejection else {"Buy": effect.bids, "Sell": effect.asks}
        told = sorted(
            (side, price, size)
            for side, slot, price, size in quotes_of(ladder)
            if slots[side] >> slot & 1
        )
        resting = sorted(
            (it.side, it.price, it.size)
            for (sender, key), it in self._book.items()
            if (sender, it.account, it.market) == scope and created_ms(key) == 0
        )
        if told != resting or len(told) != sum(bits.bit_count() for bits in slots.values()):
            self._object("ladders", name, f"is {ladder} and got {effect}, but {resting} rest")


class _Chains(Replay):
    """A chain is as its sender sent it, with the links that never arrived."""

    def __init__(self, history: History) -> None:
        self._links: dict[Name, list[Name]] = {}
        for copy in sorted(history.copies, key=lambda copy: copy.name):
            if old := predecessor_of(copy.request.entry.action):
                before = copy.name[0], old
                chain = self._links[copy.name] = self._links.setdefault(before, [before])
                chain.append(copy.name)
        super().__init__(history)

    def _ran(self, name: Name, action: Value, effect: Value) -> None:
        super()._ran(name, action, effect)
        others = set(self._links.get(name, [])) - {name}
        if effect.kind == "Placed" and others & self._book.keys():
            self._object("chains", name, "was placed while another order of its chain rested")


def ladders(history: History) -> Iterator[str]:
    return _Ladders(history).broken("ladders")


def chains(history: History) -> Iterator[str]:
    return _Chains(history).broken("chains")


def sweeps(history: History) -> Iterator[str]:
    """Each order that a `Sweep` killed gets its record in time, and then the sweep is closed."""
    killed = Replay(history).killed
    waited_ms: dict[Name | tuple[int | None, ...], int] = {}
    before = 0
    for height, block in history.blocks.items():
        # A longer gap is not time in which the venue was making blocks.
        gap_ms, before = min(block.header.time - before, LONGEST_GAP_MS), block.header.time
        waited_ms = {what: ms + gap_ms for what, ms in waited_ms.items()}
        for what in [what for what, ms in waited_ms.items() if ms > CLEARED_WITHIN_MS]:
            yield f"in block {height}, {what} has been dead for {waited_ms.pop(what)} ms"
        waited_ms |= dict.fromkeys(killed[height], 0)
        for record in block.records:
            if record.kind == "Removed":
                waited_ms.pop(name_of(record.order), None)
            elif record.kind == "Sweep":
                scope = record.value.sender, record.value.account, record.value.market
                waited_ms[scope] = 0
                if not record.value.pending:
                    del waited_ms[scope]
