"""Packs recorded runs by subject: pack.py RAW OUT BYTES. Each test keeps the runs that fit in about BYTES."""

import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# Random traffic meets the most, so it gets more room.
RANDOM = ("equivalence", "money-search", "money-invariants", "money-threads")


def compress(data: bytes, level: int) -> bytes:
    return subprocess.run(["zstd", f"-{level}", "--long=24"], input=data, capture_output=True, check=True).stdout


def main(raw: Path, out: Path, budget: int) -> None:
    tests: dict[str, list[Path]] = defaultdict(list)
    for path in sorted(raw.iterdir()):
        tests[path.stem].append(path)
    subjects: dict[str, bytes] = defaultdict(bytes)
    for test, paths in tests.items():
        room = budget * (12 if test.startswith(RANDOM) else 1)
        for run in map(Path.read_bytes, paths):
            if (size := len(compress(run, 3))) <= room:
                room -= size
                subjects[test.split("-")[0]] += run
    for subject, runs in subjects.items():
        (out / f"{subject}.zst").write_bytes(compress(runs, 19))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
