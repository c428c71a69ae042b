"""The audit's command line."""

import argparse
import dataclasses
import resource
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from audit import plants
from audit.checks import EXPECTED_TO_FAIL, SAFETY, SERVICE, Check
from audit.checks.service import cold_starts
from audit.history import History
from audit.plants import Result
from audit.plants.tools import PLANTS, Plant
from audit.run import LONG, SHORT, run

EXAMPLES = 3
MOST_RUNS = 3
Plants = list[tuple[Check, Plant]]


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("audit/check.sh", description="Audit a Tidewater binary.")
    parser.add_argument("binary", type=Path)
    parser.add_argument("--long", action="store_true", help="more load, faults and promises")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, help="how many to inflict")
    parser.add_argument("--record", type=Path, help="judge this record, and run nothing")
    parser.add_argument("--scratch", type=Path, required=True, help=argparse.SUPPRESS)
    return parser.parse_args()


def _judge(record: Path, checks: list[Check], unsown: Plants) -> tuple[bool, Plants]:
    """Whether all held and was caught, and the plants that found nothing to spoil."""
    history = History(record)
    print(
        f"{len(history.times('fault'))} faults, {len(history.blocks)} blocks,"
        f" {len(history.ran)} keys ran, {sum(1 for _ in history.records('Fill'))} fills,"
        f" {len(history.feeds)} subscriptions"
    )
    verdicts = (vars(copy.verdict).get("value", copy.verdict) for copy in history.copies)
    print("copies:", dict(Counter(verdict.kind for verdict in verdicts)))
    print("look-ups:", dict(Counter(fate.kind for _, _, fate in history.fates())))
    if timed := cold_starts(history):
        print("cold starts, in seconds:", *(f"{s:.2f}" for s in timed))
    found = {check: list(check(history)) for check in checks}
    for check, violations in found.items():
        count = f"{len(violations)}{', a known issue' if check in EXPECTED_TO_FAIL else ''}"
        print(f"{check.__name__:22}{count}", *violations[:EXAMPLES], sep="\n    ")
    results = dict(plants.sow(history, found, unsown))
    unsown = [it for it in unsown if results.get(it[1]) == Result.NOTHING_TO_SPOIL]
    passed = (Result.CAUGHT, Result.NOTHING_TO_SPOIL)
    missed = [plants.name(it) for it, result in results.items() if result not in passed]
    print(f"planted violations that were not caught: {missed or 'none'}")
    print(f"plants that found nothing to spoil: {[plants.name(it) for _, it in unsown] or 'none'}")
    is_broken = any(found[check] for check in checks if check not in EXPECTED_TO_FAIL)
    return not is_broken and not missed, unsown


def main() -> int:
    arguments = _arguments()
    plan = LONG if arguments.long else SHORT
    checks = SAFETY + SERVICE if plan.judges_service else SAFETY
    if arguments.record:
        return 0 if _judge(arguments.record, checks, PLANTS) == (True, []) else 1
    if arguments.faults is not None:
        plan = dataclasses.replace(plan, faults=arguments.faults)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    unsown = PLANTS
    for _ in range(MOST_RUNS):
        folder = Path(tempfile.mkdtemp(prefix=f"seed-{arguments.seed}-", dir=arguments.scratch))
        record = folder / "record.jsonl"
        run(arguments.binary.resolve(), folder, plan, arguments.seed, record)
        has_held, unsown = _judge(record, checks, unsown)
        if not has_held:
            print(f"FAILED. The record, and each node's log and data, are in {folder}")
            return 1
        shutil.rmtree(folder)
        if not unsown:
            return 0
        print("Something never happened, so another run trades for longer. It too must hold.")
        plan = dataclasses.replace(plan, calm_s=4 * plan.calm_s)
    print("FAILED. Those plants found nothing to spoil in any run.")
    return 1


sys.exit(main())
