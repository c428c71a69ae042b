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
from audit.checks import SAFETY, SERVICE, Check
from audit.checks.service import cold_starts
from audit.history import History
from audit.run import LONG, SHORT, run

EXAMPLES = 3


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("audit/check.sh", description="Audit a Tidewater binary.")
    parser.add_argument("binary", type=Path)
    parser.add_argument("--long", action="store_true", help="more load, faults and promises")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, help="how many to inflict")
    parser.add_argument("--record", type=Path, help="judge this record, and run nothing")
    parser.add_argument("--scratch", type=Path, required=True, help=argparse.SUPPRESS)
    return parser.parse_args()


def _judge(record: Path, checks: list[Check]) -> bool:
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
        print(f"{check.__name__:22}{len(violations)}", *violations[:EXAMPLES], sep="\n    ")
    missed = list(plants.missed(history, found))
    print(f"planted violations that were missed: {missed or 'none'}")
    return not any(found.values()) and not missed


def main() -> int:
    arguments = _arguments()
    plan = LONG if arguments.long else SHORT
    checks = SAFETY + SERVICE if plan.judges_service else SAFETY
    if arguments.record:
        return 0 if _judge(arguments.record, checks) else 1
    if arguments.faults is not None:
        plan = dataclasses.replace(plan, faults=arguments.faults)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    folder = Path(tempfile.mkdtemp(prefix=f"seed-{arguments.seed}-", dir=arguments.scratch))
    record = folder / "record.jsonl"
    run(arguments.binary.resolve(), folder, plan, arguments.seed, record)
    if _judge(record, checks):
        shutil.rmtree(folder)
        return 0
    print(f"FAILED. The record, and each node's log and data, are in {folder}")
    return 1


sys.exit(main())
