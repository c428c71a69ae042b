#!/usr/bin/env python3
"""Judges whether overloads and changed routes cost only refusals, and end when their causes do.

    scripts/overloads.py target/release/tidewater [CASE...]

It plays each run through lossy.py, and so needs what that does. It exits 1 if a run misses what it must do,
and 2 if one cannot be played. The reports are left in target/overloads. See docs/workloads.md.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from typing import Any

SCRIPTS = Path(__file__).resolve().parent
REPORTS = SCRIPTS.parent / "target" / "overloads"
# In seconds: the conditions begin at 0, and the venue has met them by the time that its calm is measured.
CALM, FLOOD, AFTER = range(2, 4), range(4, 12), range(14, 16)
LONGEST_ROUND_TRIP_MS = 24
ROUTE_CHANGES_MS = (5, 40, 300)
BURST_CANCELS = 100_000

Report = dict[str, Any]
Settings = dict[str, float]


@dataclass
class Bottleneck:
    settings: Settings
    # Messages a second that are sure to be too many.
    too_many_per_s: int
    message: str = "junk_cancel"


BOTTLENECKS = {
    "links": Bottleneck({"link_mbit": 10}, 120_000),
    "links-of-a-region": Bottleneck({"link_mbit": 10, "only_region": 0}, 120_000),
    "disks": Bottleneck({"disk_mb": 10}, 300_000),
    "disks-of-a-region": Bottleneck({"disk_mb": 10, "only_region": 0}, 300_000),
    "executors": Bottleneck({}, 60_000, "mass_quote"),
}


def workload(message: str, count: int, over_ms: int, seconds: int, region: float | None) -> str:
    return f"""name = "overload"
seed = 1
seconds = {seconds}

[venue]
markets = 20
accounts = 2100
topology = "continental"
capacity_floor = 1000

[[group]]
name = "quiet"
senders = 2000
role = "agent"
rate = 2000
mix = {{ quote = 50, cancel = 50 }}
markets_each = 2
resting_each = 2
senders_per_connection = 100
expect = "served"

[[group]]
name = "heavy"
senders = 21
role = "owner"
rate = 0
mix = {{ {message} = 1 }}
markets_each = 10
region = {'"spread"' if region is None else region}
failover = false

[[event]]
at = {FLOOD.start}
do = "burst"
group = "heavy"
messages = {count}
over_ms = {over_ms}
"""


def play(binary: Path, name: str, text: str, settings: Settings) -> Report:
    file, report, log = (REPORTS / f"{name}.{ending}" for ending in ("toml", "json", "log"))
    file.write_text(text)
    report.unlink(missing_ok=True)
    changes = [f"--set={key}={value}" for key, value in settings.items()]
    with log.open("w") as output:
        command: list[str | Path] = [SCRIPTS / "lossy.py", binary, file, *changes, "--report", report]
        if subprocess.run(command, stdout=output, stderr=output, check=False).returncode not in (0, 1):
            print(f"overloads: {name} could not be played; see {log}", file=sys.stderr)
            sys.exit(2)
    found: Report = json.loads(report.read_text())
    return found


def flood(binary: Path, name: str, bottleneck: Bottleneck, per_s: float) -> Report:
    count, region = round(per_s * len(FLOOD)), bottleneck.settings.get("only_region")
    text = workload(bottleneck.message, count, 1000 * len(FLOOD), AFTER.stop, region)
    return play(binary, name, text, bottleneck.settings)


def executed_per_s(report: Report, seconds: range) -> float:
    return float(mean(report["per_second"][second]["executed"] for second in seconds))


def p99_ms(report: Report, group: str, seconds: range | None = None) -> float:
    """Of its cancels in the whole run, or the mean of these seconds' figures."""
    spans = [report] if seconds is None else [report["per_second"][second] for second in seconds]
    return float(mean((span["groups"][group]["cancel_ms"] or {"p99": float("inf")})["p99"] for span in spans))


def judge(name: str, report: Report, longer_ms: float, musts: dict[str, bool]) -> bool:
    """Prints these musts and those of every run, and marks any that was missed."""
    quiet, heavy = (report["groups"][group] for group in ("quiet", "heavy"))
    doubts = [it["copies_in_doubt"] for it in (quiet, heavy)]
    quiet_ms, most_ms = p99_ms(report, "quiet"), max(250, 4 * (LONGEST_ROUND_TRIP_MS + longer_ms))
    musts |= {
        f"{doubts[0]} quiet and {doubts[1]} heavy in doubt": doubts[0] == 0 and doubts[1] < heavy["sent"] / 100,
        f"quiet p99 {quiet_ms:.0f} ms": quiet_ms <= most_ms and quiet["executed"] == quiet["sent"],
        f"{report['takeovers']} new leaders": report["takeovers"] in (0, 1),
        report["cause"] or "no promise broken": report["ok"],
    }
    print(f"{name}: " + "; ".join(it if holds else f"MISSED {it}" for it, holds in musts.items()), flush=True)
    return all(musts.values())


def overloads(binary: Path, case: str) -> Iterator[bool]:
    bottleneck = BOTTLENECKS[case]
    report = flood(binary, f"{case}-most", bottleneck, bottleneck.too_many_per_s)
    # The first seconds' messages wait, and run later.
    most_per_s = max(executed_per_s(report, range(it, it + 3)) for it in FLOOD[2:-2])
    for times in (2, 10):
        name = f"{case}-{times}-times"
        report = flood(binary, name, bottleneck, times * most_per_s)
        ran_per_s, calm_ms, after_ms = (
            executed_per_s(report, FLOOD),
            *(p99_ms(report, "quiet", it) for it in (CALM, AFTER)),
        )
        refused = sum(report["per_second"][second]["refused"] for second in AFTER)
        musts = {
            f"ran {ran_per_s:,.0f} of {most_per_s:,.0f} a second": ran_per_s >= 0.8 * most_per_s,
            f"p99 {calm_ms:.0f} ms before and {after_ms:.0f} after": after_ms <= 1.5 * calm_ms and refused == 0,
        }
        yield judge(name, report, 0, musts)


def routes(binary: Path) -> Iterator[bool]:
    text = workload("junk_cancel", BURST_CANCELS, 1000, FLOOD.start + 4, None)
    usual_ms = p99_ms(play(binary, "routes-usual", text, {}), "heavy")
    for by_ms in ROUTE_CHANGES_MS:
        long_ms = p99_ms(play(binary, f"routes-{by_ms}-always", text, {"longer_ms": by_ms}), "heavy")
        # A burst in which routes become shorter begins on the long ones.
        for change, key, at_s, like_ms in (
            ("longer-before", "longer_from_s", FLOOD.start - 2, long_ms),
            ("longer-during", "longer_from_s", FLOOD.start + 0.3, long_ms),
            ("shorter-before", "longer_until_s", FLOOD.start - 2, usual_ms),
            ("shorter-during", "longer_until_s", FLOOD.start + 0.3, long_ms),
        ):
            name = f"routes-{by_ms}-{change}"
            report = play(binary, name, text, {"longer_ms": by_ms, key: at_s})
            burst_ms, ran = p99_ms(report, "heavy"), report["groups"]["heavy"]["executed"]
            musts = {
                f"burst's p99 {burst_ms:.0f} ms against {like_ms:.0f}": burst_ms <= 1.5 * like_ms,
                f"ran {ran:,}": ran == BURST_CANCELS,
            }
            yield judge(name, report, by_ms, musts)


def main() -> int:
    cases = [*BOTTLENECKS, "routes"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(cases)}")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(cases):
        parser.error(f"there is no case {', '.join(sorted(unknown))}")
    REPORTS.mkdir(parents=True, exist_ok=True)
    runs = (
        routes(options.binary) if it == "routes" else overloads(options.binary, it) for it in options.cases or cases
    )
    verdicts = [verdict for run in runs for verdict in run]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
