#!/usr/bin/env python3
"""Runs a workload with the distance in the kernel, 1,500-byte packets, and the links and disks of its [conditions].

    scripts/lossy.py target/release/tidewater workloads/real-loss-1.toml --report report.json

Other arguments go to `tidewater bench`. It exits as that does, or with 2 if the conditions were not really imposed.
It needs root, cc, iproute2 and iptables. It works in a network namespace of its own, and changes nothing outside.
See docs/workloads.md.
"""

import argparse
import ctypes
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from dataclasses import dataclass, fields
from itertools import takewhile
from pathlib import Path
from typing import Any, NoReturn

SOURCES = Path(__file__).resolve().parent / "lossy"
CLONE_NEWNET = 0x40000000
MTU = 1500
TCP_QUEUES = 6
UDP_QUEUES = 8
MOST_NODES = 250
# Only the nodes' own emulation of the network inflicts these.
EMULATED_FAULTS = {"isolate", "partition", "lag", "limp", "slow_disk"}
# Every venue has these links between replicas, so a run that shows no packet of one has missed it.
EXPECTED_KINDS = {"primary-primary", "worker-worker", "gateway-worker"}


@dataclass
class Conditions:
    loss_percent: float = 0
    loss_between: list[int] | None = None
    tcp: str | None = None
    link_mbit: float = 0
    disk_mb: float = 0
    disk_writes: int = 0
    sync_ms: float = 0
    only_region: int | None = None
    longer_ms: float = 0
    longer_from_s: float | None = None
    longer_until_s: float = 86_400

    def loss(self, one: int, other: int) -> float:
        """Between nodes of different replicas in these regions."""
        is_lossy = self.loss_between is None or sorted(self.loss_between) == sorted([one, other])
        return self.loss_percent / 100 if is_lossy else 0


@dataclass
class Node:
    name: str
    replica: int
    region: int
    ports: tuple[int, int] = (-1, -1)


@dataclass
class Count:
    packets: int = 0
    size: int = 0
    lost: int = 0
    overflowed: int = 0


def fail(problem: str) -> NoReturn:
    print(f"lossy: {problem}", file=sys.stderr)
    sys.exit(2)


def run(command: str, *paths: Path) -> None:
    if subprocess.run([*command.split(), *paths], check=False).returncode != 0:
        fail(f"`{command}` failed")


def read_conditions(workload: Path, changes: list[str], is_clean: bool) -> Conditions:
    try:
        file = tomllib.loads(workload.read_text())
        table = ({} if is_clean else file.get("conditions", {})) | tomllib.loads("\n".join(changes))
    except (OSError, tomllib.TOMLDecodeError) as error:
        fail(f"cannot read {workload} or a --set: {error}")
    if faults := EMULATED_FAULTS & {event.get("do") for event in file.get("event", [])}:
        fail(f"{workload} has faults that only `tidewater bench` alone can inflict: {', '.join(sorted(faults))}")
    if file.get("venue", {}).get("relays"):
        fail(f"{workload} has relays, whose links would stay perfect")
    known = [field.name for field in fields(Conditions)]
    for key, value in table.items():
        if key not in known:
            fail(f"`{key}` is no condition; there are {', '.join(known)}")
        if key == "loss_between":
            if not (isinstance(value, list) and len(value) == 2 and all(it in range(3) for it in value)):
                fail("`loss_between` must be two of the regions 0, 1 and 2")
        elif key == "only_region":
            if value not in range(3):
                fail("`only_region` must be one of the regions 0, 1 and 2")
        elif key != "tcp" and not (isinstance(value, int | float) and value >= 0):
            fail(f"`{key}` must be a number that is not negative")
    return Conditions(**table)


def enter_namespace(conditions: Conditions) -> None:
    if missing := [tool for tool in ("cc", "ip", "iptables", "sysctl") if not shutil.which(tool)]:
        fail(f"it needs {', '.join(missing)}")
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        fail("it cannot make a network namespace, for which it needs root")
    run(f"ip link set lo up mtu {MTU}")
    # As in deploy/90-tidewater.conf.
    run("sysctl -qw net.ipv4.tcp_slow_start_after_idle=0")
    if conditions.tcp:
        # This fails unless the machine allows that one. The locks then overrule whatever a socket has chosen.
        run(f"sysctl -qw net.ipv4.tcp_congestion_control={conditions.tcp}")
        for network in ("127.0.0.0/8", "127.0.0.1"):
            route = f"local {network} dev lo table local proto kernel scope host src 127.0.0.1"
            run(f"ip route change {route} congctl lock {conditions.tcp}")
    # On the way in: a sender is told of a drop on the way out, and sends again at once.
    rule = "iptables -t raw -A PREROUTING"
    for end in ("-s", "-d"):
        run(f"{rule} -p tcp {end} 127.1.0.0/16 -j NFQUEUE --queue-balance 0:{TCP_QUEUES - 1}")
    # The balance goes by addresses, which are the same for all datagrams. One queue could not carry a burst of them.
    for queue in range(UDP_QUEUES):
        senders = f"-m mark ! --mark 0 -m mark --mark {queue}/{UDP_QUEUES - 1}"
        run(f"{rule} -p udp {senders} -j NFQUEUE --queue-num {TCP_QUEUES + queue}")


def nodes_of(cluster: dict[str, Any]) -> list[Node]:
    def port(address: str) -> int:
        return int(address.rpartition(":")[2])

    nodes = []
    for number, replica in enumerate(cluster["replica"]):
        region = replica["region"]
        nodes.append(Node(f"primary-{number}", number, region, (port(replica["primary"]), port(replica["executor"]))))
        for shard, worker in enumerate(replica["worker"]):
            nodes.append(Node(f"worker-{number}-{shard}", number, region, (port(worker["address"]), -1)))
    for place, gateway in enumerate(cluster["gateway"]):
        home = gateway["home"]
        nodes.append(Node(f"gateway-{gateway.get('number', place)}", home, cluster["replica"][home]["region"]))
    if len(nodes) > MOST_NODES:
        fail(f"the venue has over {MOST_NODES} nodes")
    return nodes


def write_settings(folder: Path, conditions: Conditions) -> list[Node]:
    """The nodes wait for these. scripts/lossy/settings.h reads them."""
    text = (folder / "cluster" / "cluster.toml").read_text()
    (folder / "cluster.toml").write_text(text.replace("\nemulate = true", ""))
    cluster = tomllib.loads(text)
    nodes = nodes_of(cluster)
    limits = (
        conditions.link_mbit * 125_000,
        conditions.sync_ms * 1e6,
        conditions.disk_mb * 1e6,
        conditions.disk_writes,
        -1 if conditions.only_region is None else conditions.only_region,
        conditions.longer_ms * 500_000,
        (-1 if conditions.longer_from_s is None else conditions.longer_from_s) * 1e9,
        conditions.longer_until_s * 1e9,
    )
    lines = [" ".join(str(round(it)) for it in limits)]
    for one, round_trips_ms in enumerate(cluster["round_trips_ms"]):
        lines += [f"{round(ms * 500_000)} {conditions.loss(one, other)}" for other, ms in enumerate(round_trips_ms)]
    lines += [f"{it.name} {it.replica} {it.region} {it.ports[0]} {it.ports[1]}" for it in nodes]
    (folder / "settings.new").write_text("\n".join(lines))
    (folder / "settings.new").rename(folder / "settings")
    return nodes


def judge(lines: list[str], nodes: list[Node], conditions: Conditions) -> list[str]:
    """Prints what the wire has counted, and returns why the run does not count."""
    (strays, largest_bytes, latest_ns), *rows = ([int(it) for it in line.split()] for line in lines)
    counts: defaultdict[tuple[str, str, float], Count] = defaultdict(Count)
    inside_bytes = across_bytes = 0
    for is_datagram, sender, receiver, packets, size, lost, overflowed in rows:
        one, other = nodes[sender], nodes[receiver]
        kind = "-".join(sorted(it.name.partition("-")[0] for it in (one, other)))
        count = counts[kind, "UDP" if is_datagram else "TCP", conditions.loss(one.region, other.region)]
        count.packets += packets
        count.size += size
        count.lost += lost
        count.overflowed += overflowed
        inside_bytes += size * (one.region == other.region)
        across_bytes += size * (one.region != other.region)

    asked = conditions.loss_percent / 100
    seen = {kind for kind, _, loss in counts if loss == asked}
    problems = [f"no packet of a {kind} link was seen" for kind in sorted(EXPECTED_KINDS - seen)]
    for (kind, protocol, loss), count in sorted(counts.items()):
        what = f"{kind} over {protocol} lost {count.lost:,} of {count.packets:,} packets"
        rest = f"and {count.overflowed:,} at caps. They had {count.size / 1e6:.0f} MB"
        print(f"lossy: {what} ({count.lost / count.packets:.2%}), {rest}", file=sys.stderr)
        if abs(count.lost - loss * count.packets) > 5 * math.sqrt(loss * count.packets) + 1:
            problems.append(f"{what}, where {loss:.2%} was asked for")
    traffic = f"{across_bytes / 1e6:.0f} MB went between regions, and {inside_bytes / 1e6:.0f} between replicas of one"
    print(f"lossy: {traffic}. The latest packet was held {latest_ns / 1e6:.1f} ms too long", file=sys.stderr)
    if strays:
        problems.append(f"{strays} datagrams went to no known node")
    if largest_bytes > MTU:
        problems.append(f"a packet had {largest_bytes} bytes")
    queues = Path("/proc/self/net/netfilter/nfnetlink_queue").read_text().splitlines()
    if dropped := sum(int(it) for queue in queues for it in queue.split()[5:7]):
        problems.append(f"netfilter's queues were full, and lost {dropped} more packets")
    return problems


def play(command: list[str], folder: Path, conditions: Conditions) -> int:
    run("cc -O2 -Wall -shared -fPIC -o", folder / "shim.so", SOURCES / "shim.c")
    run("cc -O2 -Wall -pthread -o", folder / "wire", SOURCES / "wire.c")
    (folder / "shared").write_bytes(bytes(4096))
    variables = os.environ | {"LOSSY_FOLDER": str(folder)}
    preloaded = variables | {"LD_PRELOAD": str(folder / "shim.so")}
    pipe = subprocess.PIPE
    with subprocess.Popen(command, env=preloaded, stderr=pipe, text=True) as bench:
        assert bench.stderr
        while not (folder / "cluster").exists():
            if bench.poll() is not None:
                sys.stderr.writelines(bench.stderr)
                return 2
            time.sleep(0.005)
        nodes, lines = write_settings(folder, conditions), []
        with subprocess.Popen(
            [folder / "wire", str(TCP_QUEUES + UDP_QUEUES)], env=variables, stdin=pipe, stdout=pipe, text=True
        ) as wire:
            assert wire.stdin and wire.stdout
            if wire.stdout.readline() != "ready\n":
                bench.terminate()
                fail("the kernel's packet queues cannot be used")
            for line in bench.stderr:
                sys.stderr.write(line)
                if "] playing `" in line or "] reading the audit" in line:
                    print(file=wire.stdin, flush=True)
                if "] reading the audit" in line:
                    lines = list(takewhile(lambda it: it != "end\n", wire.stdout))
            bench.wait()
            problems = judge(lines, nodes, conditions) if lines else ["the load was not played to its end"]
    if problems:
        fail(f"this run does not count: {'; '.join(problems)}")
    return bench.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--clean", action="store_true", help="ignore the file's conditions, and keep only the distance")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="set a condition, as in TOML")
    options, rest = parser.parse_known_args()
    if not os.access(options.binary, os.X_OK):
        fail(f"{options.binary} is no program")
    conditions = read_conditions(options.workload, options.set, options.clean)
    enter_namespace(conditions)
    with tempfile.TemporaryDirectory() as folder:
        return play([str(options.binary.resolve()), "bench", str(options.workload), *rest], Path(folder), conditions)


if __name__ == "__main__":
    sys.exit(main())
