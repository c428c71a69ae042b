"""Packs recorded runs by subject: pack.py RAW OUT BYTES. Each test keeps the runs that fit in about BYTES."""

import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# Random traffic meets the most, so it gets more room.
RANDOM = ("differential-threads", "equivalence", "money-search", "money-invariants", "money-threads")
# No run packs into fewer bytes.
SMALLEST = 1_000


def compress(data: bytes, level: int) -> bytes:
    return subprocess.run(["zstd", f"-{level}", "--long=24"], input=data, capture_output=True, check=True).stdout


def main(raw: Path, out: Path, budget: int) -> None:
    tests: dict[str, list[Path]] = defaultdict(list)
    for path in sorted(raw.iterdir()):
        tests[path.stem].append(path)
    subjects: dict[str, bytes] = defaultdict(bytes)
    for test, paths in tests.items():
        room = budget * (12 if test.startswith(RANDOM) else 1)
        # Engines that are compared with each other are given the same calls.
        for run in dict.fromkeys(map(Path.read_bytes, paths)):
            if room > SMALLEST and (size := len(compress(run, 3))) <= room:
                room -= size
                subjects[test.split("-")[0]] += run
    for subject, runs in subjects.items():
        (out / f"{subject}.zst").write_bytes(compress(runs, 19))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
