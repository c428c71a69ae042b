"""Judges a scene's record: all of it by the scanner, and the own clients' part in more depth."""

import subprocess
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from audit import plants
from audit.checks import (
    Check,
    chain,
    cost,
    money,
    outages,
    past,
    quoting,
    readers,
    replay,
    replies,
    service,
    timing,
)
from audit.checks.excuses import faults_of
from audit.heavy import checks
from audit.heavy.excerpt import Excerpt
from audit.heavy.scenes import Scene
from audit.heavy.schema import build_scanner

NEW: list[Check] = [
    checks.one_chain,
    checks.served_again,
    checks.pages_in_faults,
    checks.margin_views,
    checks.stop_views,
    checks.fills_feeds,
]
OF_ALL_CLIENTS: list[Check] = [
    *(replies.lost, replies.unanswered, replies.drained, replies.refused_but_executed),
    *(replies.executed_twice, replies.deadline, chain.diverged, chain.block_order, chain.recovery),
    *(timing.order_deadline, outages.reopening, past.uncertified, past.forgotten),
    *(money.ledger, money.fees, service.stalled, service.silent),
]
WITHOUT_SPECULATORS: list[Check] = [
    *(replay.cancel_missed, replay.revocation, replay.matching, timing.priority, cost.cost),
    *(quoting.sweeps, quoting.ladders, quoting.chains),
    *(readers.feeds, readers.mirror, readers.own_outcomes, readers.privacy),
]
TIMED = {"late", "unserved", "stalled", "silent"}
"""A busy machine breaks these."""
EXAMPLES = 3


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    missed: list[str] = field(default_factory=list)

    def object(self, check: str, count: int, examples: list[str]) -> None:
        if count:
            self.broken[check] += count
            print(f"{check:22}{count}", *(it[:900] for it in examples[:EXAMPLES]), sep="\n    ")


def _excuses(history: Excerpt) -> Iterator[list[int]]:
    """As `Fault.excuses`: spans of microseconds, and the gateway if they hold only there."""

    def span(start_s: float, end_s: float) -> list[int]:
        return [int(min(at_s, 2**32) * 10**6) for at_s in (start_s - 1, end_s + 1)]

    for fault in faults_of(history):
        if fault.leaves_a_quorum and "again" not in fault.what:
            yield from (span(fault.start_s, fault.start_s), span(fault.undone_s, fault.undone_s))
        else:
            yield span(fault.start_s, fault.end_s)
        for role, _, number in (name.partition("-") for name in fault.nodes):
            if role == "gateway":
                yield [*span(fault.start_s, fault.undone_s), int(number)]


def _scan(history: Excerpt, with_plants: bool, verdict: Verdict) -> None:
    lines = [history.cast.generator, *_excuses(history)]
    (history.folder / "terms").write_text("\n".join(" ".join(map(str, it)) for it in lines))
    command = [str(build_scanner(history.folder)), str(history.folder), *["--plants"] * with_plants]
    for line in subprocess.check_output(command, text=True).splitlines():
        kind, name, *rest = line.split("\t")
        if kind == "count":
            verdict.counts[name] += int(rest[0])
        elif kind == "broken":
            verdict.object(name, int(rest[0]), rest[1:])
        else:
            verdict.counts["plants"] += 1
            verdict.missed += [name] * (kind == "missed")


def _count(history: Excerpt) -> Counter[str]:
    counts: Counter[str] = Counter()
    for note in history.notes:
        if note.kind == "shown":
            counts |= Counter({k: n for k, n in vars(note).items() if isinstance(n, int)})
        elif note.kind in ("fault", "three left", "relays failed", "store failed"):
            counts["faults"] += 1
    each_second: Counter[int] = Counter()
    for block in history.blocks.values():
        each_second[block.header.time // 1000] += block.header.executed
    counts["most in a second"] = max(each_second.values())
    counts["seconds over 300,000"] = sum(count > 300_000 for count in each_second.values())
    counts["own copies"], counts["own queries"] = len(history.copies), len(history.queries)
    return counts


def _forced_on_victim(history: Excerpt) -> int:
    fills = (record.value for _, record in history.records("Fill"))
    parties = (party for fill in fills for party in (fill.maker, fill.taker))
    return sum(party.account == history.cast.victim and not party.order for party in parties)


def judge(folder: Path, scene: Scene, is_timed: bool) -> bool:
    history, verdict = Excerpt(folder), Verdict()
    if stuck := [note.why for note in history.notes if note.kind == "stuck"]:
        print("The run did not reach its end:", *stuck)
        return False
    # Only this scene is sure to have something for every plant to spoil.
    with_plants = scene.name == "faults"
    _scan(history, with_plants, verdict)
    history.fill_blocks()
    found = {check: list(check(history)) for check in NEW}
    if with_plants:
        verdict.missed += plants.missed(history, found)
        verdict.counts["plants"] += sum(check in found for check, _ in plants.tools.PLANTS)
    found |= {check: list(check(history)) for check in OF_ALL_CLIENTS}
    rest = history.without_speculators()
    found |= {check: list(check(rest)) for check in WITHOUT_SPECULATORS}
    for check, violations in found.items():
        verdict.object(check.__name__, len(violations), violations)
    counts = verdict.counts + _count(history)
    forced = "isolated fills that were forced"
    counts[f"{forced}, but for the crash's victim"] = counts[forced] - _forced_on_victim(history)
    print("; ".join(f"{name} {count:,}" for name, count in sorted(counts.items())))
    failures = {
        "broken": [name for name in verdict.broken if is_timed or name not in TIMED],
        "planted and missed": verdict.missed,
        "never happened": [name for name in scene.must_show if not counts[name]],
    }
    print("; ".join(f"{what}: {names or 'none'}" for what, names in failures.items()))
    return not any(failures.values())
