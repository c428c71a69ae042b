"""Which copies a fault excuses from the service promises."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass

from audit.history import Exchange, History


@dataclass
class Fault:
    what: str
    nodes: list[str]
    start_s: float
    undone_s: float
    resumed_s: float
    """The time of the first block after it was undone."""
    recovered_s: float
    """When every node was ready again."""

    @property
    def leaves_a_quorum(self) -> bool:
        parts = (name.split("-") for name in self.nodes)
        return len({part[1] for part in parts if part[0] in ("primary", "worker")}) <= 3

    @property
    def stops_a_shard(self) -> bool:
        """Whether it certainly left a shard with too few workers until it was undone."""
        shards = Counter(name.split("-")[2] for name in self.nodes if name.startswith("worker"))
        return self.what in ("pause", "kill") and max(shards.values(), default=0) > 3

    @property
    def end_s(self) -> float:
        """A block shows that a quorum is back."""
        return self.undone_s if self.leaves_a_quorum else self.resumed_s

    def is_near(self, copy: Exchange) -> bool:
        return bool(self.start_s - 1 <= copy.request.at_s <= self.end_s + 1)

    def hits_gateway(self, copy: Exchange) -> bool:
        is_near = self.start_s - 1 <= copy.request.at_s <= self.undone_s + 1
        return is_near and f"gateway-{copy.session.gateway}" in self.nodes

    def excuses(self, copy: Exchange) -> bool:
        is_steady = self.start_s + 1 < copy.request.at_s < self.undone_s - 1
        is_served = is_steady and self.leaves_a_quorum and "again" not in self.what
        return self.hits_gateway(copy) or (self.is_near(copy) and not is_served)


def faults_of(history: History) -> list[Fault]:
    sealed = [block.header.time / 1000 for block in history.blocks.values()] + [float("inf")]
    starts = [note for note in history.notes if note.kind == "fault"]
    undone = [*history.times("undone"), float("inf")]
    recovered = [*history.times("recovered"), float("inf")]
    spans = list(zip(starts, undone, recovered, strict=False))
    # While three are struck out, the restart of a fourth is a fault within the fault.
    restarts = [note for note in history.notes if note.kind == "three left"]
    returns = [*history.times("four again"), float("inf")]
    spans += zip(restarts, returns, returns, strict=False)
    return [
        Fault(it.what, it.nodes, it.at_s, undone_s, sealed[bisect_left(sealed, undone_s)], ready_s)
        for it, undone_s, ready_s in spans
    ]


def is_excused(faults: list[Fault], copy: Exchange) -> bool:
    return any(fault.excuses(copy) for fault in faults)
