#!/usr/bin/env python3
"""Times this checkout's executor against the last release's own, on the same commits.

The two take turns on one core every 100,000 entries, so a noisy host slows both alike. Under the release's rules they
must end with the same block, or this exits with 1.

A row is as for the executor's benchmark, such as `sustained` or `peak-hour:20`.
`real` has labels, deadlines, mass quotes, limits on grants and chosen leverage. `big-burst-awake` and `debtors` wake
the ledger of shares. `crash`, `costly`, `crash-stops` and `swept-stops` are for their longest commits.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RELEASE, RELEASES_RULES = "ea6f509f", 5  # 0.5.0
BENCHMARK = Path("crates/core/executor/benches/executor")
BUILT = ROOT / "target/time-executor"


@dataclass
class Figures:
    """In ns for each entry. Where a row has bursts, the first two are of those alone."""

    wall: int
    cpu: int
    all_threads: int
    longest_ms: float
    longest_cpu_ms: float
    last_block: str

    @staticmethod
    def parse(report: str) -> "Figures":
        pattern = r"(\d+) ns each, (\d+) with waits, longest commit ([\d.]+)ms.*disk's: (\d+);.*last block (\w+)"
        found = re.search(pattern, report, re.DOTALL)
        if not found:
            sys.exit(f"the benchmark gave no figures:\n{report}")
        longest_ms = max(map(float, re.findall(r"longest commit ([\d.]+)ms", report)))
        longest_cpu_ms = max(map(float, re.findall(r"([\d.]+)ms of CPU", report)))
        return Figures(int(found[2]), int(found[1]), int(found[4]), longest_ms, longest_cpu_ms, found[5])


def build(checkout: Path, profile: str, target: Path) -> None:
    command = ["cargo", "bench", "--no-run", "--locked", "-p", "tidewater-executor", "--bench", "executor"]
    command += ["--profile", profile, "--message-format", "json-render-diagnostics"]
    lines = subprocess.run(command, cwd=checkout, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    shutil.copy(next(path for line in lines if (path := json.loads(line).get("executable"))), target)


def build_release() -> None:
    """The release gets this checkout's way of timing, and keeps all of its own code and its own profile."""
    source = BUILT / RELEASE
    if not source.exists():
        unpacked = Path(tempfile.mkdtemp(dir=BUILT))
        archive = subprocess.run(["git", "archive", RELEASE], cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
        subprocess.run(["tar", "-x", "-C", unpacked], input=archive, check=True)
        unpacked.rename(source)
    # Its engine gets no helper threads, which gained it nothing.
    replica = source / BENCHMARK / "replica.rs"
    if ", crew: &Crew" in (text := replica.read_text()):
        replica.write_text(text.replace(", crew: &Crew", "").replace("crew.clone()", "Crew::default()"))
    for name in ("main.rs", "kept.rs", "turns.rs"):
        ours, its = ROOT / BENCHMARK / name, source / BENCHMARK / name
        if not its.exists() or its.read_bytes() != ours.read_bytes():
            shutil.copyfile(ours, its)
    build(source, "release", BUILT / "release")


def share_a_core(pids: list[int]) -> None:
    """Moves the programs' engines to the core that the first is on, since a virtual machine's cores differ in speed."""
    core = None
    for pid in pids:
        tasks = Path(f"/proc/{pid}/task").iterdir()
        engine = next(task for task in tasks if (task / "comm").read_text().startswith("engine"))
        core = int((engine / "stat").read_text().split()[38]) if core is None else core
        os.sched_setaffinity(int(engine.name), {core})


def take_turns(row: str, options: argparse.Namespace, traffic: str) -> list[Figures]:
    """The other program's figures, and then the checkout's."""

    def until_waiting(child: "subprocess.Popen[str]") -> tuple[str, bool]:
        assert child.stdout
        said = ""
        while (line := child.stdout.readline()) not in ("", "waiting\n"):
            said += line
        return said, line != ""

    children: list[subprocess.Popen[str]] = []
    # The checkout starts first, since it makes the commits.
    other = (options.against, options.rules) if options.against else (BUILT / "release", RELEASES_RULES)
    own = (BUILT / "checkout", options.rules)
    for (program, rules), played in ((own, row), (own, options.against_row) if options.against_row else (other, row)):
        # An earlier build may have helper threads.
        settings = {"RULES": str(rules), "THREADS": "1", "TRAFFIC": traffic, "TURNS": "1"}
        settings |= {} if options.seed is None else {"SEED": str(options.seed)}
        environment = os.environ | settings | {"MIMALLOC_PURGE_DELAY": "-1"}
        child = subprocess.Popen(
            [program, played], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        children.insert(0, child)
        if not until_waiting(child)[1]:
            sys.exit(f"{program} could not set {played} up")
    share_a_core([child.pid for child in children])
    reports, is_running = ["", ""], [True, True]
    while any(is_running):
        for place, child in enumerate(children):
            if is_running[place]:
                assert child.stdin
                print(file=child.stdin, flush=True)
                said, is_running[place] = until_waiting(child)
                reports[place] += said
    for child in children:
        child.wait()
    return [Figures.parse(report) for report in reports]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", help="with none, it only builds")
    parser.add_argument("--profile", default="release", help="the checkout's; `quick` builds sooner")
    parser.add_argument("--no-build", action="store_true", help="use what the last run built")
    parser.add_argument("--rules", type=int, default=RELEASES_RULES, help="the checkout's")
    parser.add_argument(
        "--against", type=Path, help="a copy of an earlier target/time-executor/checkout, in the release's place"
    )
    parser.add_argument("--against-row", help="a row that the checkout plays in the release's place, to cost a feature")
    parser.add_argument("--seed", type=int, help="in place of each workload's own")
    parser.add_argument("--traffic", help="a folder that keeps the commits for later runs, whatever their seed")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    if not options.no_build:
        BUILT.mkdir(parents=True, exist_ok=True)
        build(ROOT, options.profile, BUILT / "checkout")
        if not options.against and not options.against_row:
            build_release()
    differs = False
    for row in options.rows:
        with tempfile.TemporaryDirectory() as traffic:
            for _ in range(options.runs):
                old, new = take_turns(row, options, options.traffic or traffic)
                print(
                    f"{row}: {new.wall / old.wall:.2f} of the time ({new.cpu / old.cpu:.2f} of the CPU). "
                    f"Its thread {old.wall} -> {new.wall} ns "
                    f"({old.cpu} -> {new.cpu} of CPU), all threads {old.all_threads} -> {new.all_threads}, "
                    f"longest commit {old.longest_ms} -> {new.longest_ms} ms "
                    f"({old.longest_cpu_ms} -> {new.longest_cpu_ms} of CPU)",
                    flush=True,
                )
                is_same_work = not options.against_row and (options.against or options.rules == RELEASES_RULES)
                if is_same_work and old.last_block != new.last_block:
                    print(f"{row}: THE LAST BLOCKS DIFFER: {old.last_block} and {new.last_block}")
                    differs = True
    return int(differs)


if __name__ == "__main__":
    sys.exit(main())
