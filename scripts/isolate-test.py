#!/usr/bin/env python3
"""Runs one test of real processes. Nextest calls it with the test's command, as .config/nextest.toml says.

The test gets a network of its own, so it shares no port, and a temporary folder of its own, which is kept if it fails.
Under scripts/stress, which sets TIDEWATER_TEST_STALL_EVERY_S, it is also frozen now and then with all of its processes.
"""

import contextlib
import ctypes
import fcntl
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

CLONE_NEWUSER, CLONE_NEWNET = 0x1000_0000, 0x4000_0000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
STALL_S = (1.0, 2.0)


def enter_new_network() -> None:
    """A user who is not root needs a user namespace for it, and keeps the same id there."""
    user, group = os.geteuid(), os.getegid()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | (CLONE_NEWUSER if user else 0)) != 0:
        raise OSError(ctypes.get_errno(), "unshare")
    if user:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
        Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def can_enter_new_network() -> bool:
    """A child tries it, since some systems refuse only the later steps, and there is no way back."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        enter_new_network()
    except OSError:
        os._exit(1)
    os._exit(0)


@contextlib.contextmanager
def new_cgroup() -> Iterator[Path]:
    """One inside our own. Freezing it reaches no other process, and thawing it leaves a paused process paused."""
    mounts = (line.split() for line in Path("/proc/mounts").read_text().splitlines())
    try:
        root = next(mount[1] for mount in mounts if mount[2] == "cgroup2")
        own = Path("/proc/self/cgroup").read_text().split("0::")[-1].strip()
        cgroup = Path(tempfile.mkdtemp(prefix="tidewater-test-", dir=root + own))
    except (StopIteration, OSError):
        sys.exit("Stalls need a cgroup (v2). Be root, or run `systemd-run --user --scope scripts/stress ...`.")
    try:
        yield cgroup
    finally:
        (cgroup / "cgroup.kill").write_text("1")
        while "populated 1" in (cgroup / "cgroup.events").read_text():
            time.sleep(0.05)
        cgroup.rmdir()


def run_with_stalls(command: list[str], every_s: float) -> int:
    with new_cgroup() as cgroup:
        test = subprocess.Popen(command, preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"))
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return test.wait(random.uniform(0, 2 * every_s))
            length_s, now = random.uniform(*STALL_S), time.time()
            clock = time.strftime("%H:%M:%S", time.gmtime(now))
            print(f"stalled for {length_s:.2f} s at {clock}.{int(now % 1 * 1000):03}Z", file=sys.stderr)
            (cgroup / "cgroup.freeze").write_text("1")
            time.sleep(length_s)
            (cgroup / "cgroup.freeze").write_text("0")


def main(command: list[str]) -> int:
    # Nextest signals the test too, and this process must outlive it.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: None)
    if can_enter_new_network():
        enter_new_network()
    else:
        print("This system allows no network namespace, so the test shares the machine's ports.", file=sys.stderr)
    # The name is short, since a Unix socket's whole path must fit in 108 bytes.
    folder = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="tidewater-")
    os.environ["TIDEWATER_TEST_OWNS_TMPDIR"] = "1"
    every_s = float(os.environ.get("TIDEWATER_TEST_STALL_EVERY_S", 0))
    code = run_with_stalls(command, every_s) if every_s else subprocess.call(command)
    if code != 0 and os.listdir(folder):
        print(f"The test's files are kept in {folder}", file=sys.stderr)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return code if code >= 0 else 128 - code


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
