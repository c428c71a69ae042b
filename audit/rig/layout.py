"""Makes a venue with `tidewater init`, and gives each process a folder and cluster file."""

import copy
import random
import shutil
import socket
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from audit.rig.relay import Relay

HOST = "127.0.0.1"
REPLICAS, SHARDS = 7, 2
LINKS = {"primary", "executor", "address"}
BLOCKS = range(11_000, 32_000, 100)

Table = dict[str, Any]


@dataclass
class Node:
    name: str
    folder: Path
    replica: int | None
    admin_port: int
    clients_port: int | None
    http_port: int | None
    link_ports: list[int]


def _port(address: str) -> int:
    return int(address.rpartition(":")[2])


def _free_ports() -> int:
    """The first of a run of ports that stay this process's, also while their nodes are down.

    As in the cluster crate's `ports.rs`, a block is owned by whoever listens on its first port.
    """
    while True:
        block = random.SystemRandom().choice(BLOCKS)
        with suppress(OSError), socket.create_server((HOST, block)) as claim:
            for port in range(block + 1, block + BLOCKS.step):
                socket.create_server((HOST, port)).close()
            claim.detach()
            return block + 1


def host_list(pace_us: int) -> Table:
    # A gateway beside each replica shows the audit every executor's blocks.
    gateways: list[Table] = [
        {"home": home, "host": HOST, "private": True} for home in range(REPLICAS)
    ]
    return {
        "version": 1,
        "shards": SHARDS,
        "pace_us": pace_us,
        "first_port": _free_ports(),
        "round_trips_ms": [[0, 2, 2], [2, 0, 2], [2, 2, 0]],
        "history": {"snapshot_every_ms": 3000},
        "replica": [{"region": region, "host": HOST} for region in (0, 0, 0, 1, 1, 2, 2)],
        "gateway": [*gateways, {"home": 0, "host": HOST, "follower": 0, "private": True}],
        "follower": [{"region": 0, "host": HOST, "archive": True}],
    }


def _entries(cluster: Table) -> Iterator[tuple[str, int | None, Table]]:
    """Each process's name, replica and part of the cluster file."""
    for number, replica in enumerate(cluster["replica"]):
        yield f"primary-{number}", number, replica
        for shard, worker in enumerate(replica["worker"]):
            yield f"worker-{number}-{shard}", number, worker
    for role in ("gateway", "follower", "relay"):
        for number, entry in enumerate(cluster.get(role, [])):
            yield f"{role}-{number}", None, entry


def lay_out(
    binary: Path, folder: Path, host_list: Table, relay: Relay, relayed: list[int]
) -> list[Node]:
    """Links into and out of the `relayed` replicas go through the relay."""
    hosts = folder / "hosts.toml"
    hosts.write_text(tomli_w.dumps(host_list))
    subprocess.run([binary, "init", hosts, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    cluster = tomllib.loads((folder / "cluster.toml").read_text())
    nodes = []
    for name, replica, entry in _entries(cluster):
        seen = copy.deepcopy(cluster)
        for peer, peer_replica, addresses in _entries(seen):
            if peer_replica != replica and {replica, peer_replica} & set(relayed):
                for field in LINKS & addresses.keys():
                    port = relay.route((name, peer), _port(addresses[field]))
                    addresses[field] = f"{HOST}:{port}"
        home = Path(shutil.copytree(folder / "hosts" / HOST, folder / "nodes" / name))
        (home / "cluster.toml").write_text(tomli_w.dumps(seen))
        clients, http = (_port(entry[it]) if it in entry else None for it in ("clients", "http"))
        links = [_port(entry[field]) for field in LINKS & entry.keys()]
        nodes.append(Node(name, home, replica, _port(entry["admin"]), clients, http, links))
    return nodes
