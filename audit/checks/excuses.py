"""Which copies a fault excuses from the service promises."""

from dataclasses import dataclass

from audit.history import Exchange, History


@dataclass
class Fault:
    what: str
    nodes: list[str]
    start_s: float
    undone_s: float
    recovered_s: float

    @property
    def leaves_a_quorum(self) -> bool:
        parts = (name.split("-") for name in self.nodes)
        return len({part[1] for part in parts if part[0] in ("primary", "worker")}) <= 3

    def is_near(self, copy: Exchange) -> bool:
        return bool(self.start_s - 1 <= copy.request.at_s <= self.recovered_s + 1)

    def hits_gateway(self, copy: Exchange) -> bool:
        return self.is_near(copy) and f"gateway-{copy.session.gateway}" in self.nodes

    def excuses(self, copy: Exchange) -> bool:
        is_steady = self.start_s + 1 < copy.request.at_s < self.undone_s - 1
        is_served = is_steady and self.leaves_a_quorum and "again" not in self.what
        return self.hits_gateway(copy) or (self.is_near(copy) and not is_served)


def faults_of(history: History) -> list[Fault]:
    """A fault has ended once its nodes have caught up."""
    starts = [note for note in history.notes if note.kind == "fault"]
    undone, recovered = ([*history.times(kind), float("inf")] for kind in ("undone", "recovered"))
    return [
        Fault(note.what, note.nodes, note.at_s, undone_s, recovered_s)
        for note, undone_s, recovered_s in zip(starts, undone, recovered, strict=False)
    ]


def is_excused(faults: list[Fault], copy: Exchange) -> bool:
    return any(fault.excuses(copy) for fault in faults)
