"""A venue across a continent, with relays and a store."""

import os
import re
from collections import Counter
from pathlib import Path

from audit.heavy.firewall import Firewall
from audit.heavy.scenes import Scene
from audit.heavy.store import Store
from audit.rig.layout import HOST, REPLICAS, Node, host_list
from audit.rig.relay import Link
from audit.rig.venue import Venue, page_of

RELAY_REGIONS = [0, 0, 0, 1, 2]
"""Region 0 has three, so that one is fed by other relays."""


class Continent(Venue):
    def __init__(self, binary: Path, folder: Path, scene: Scene, is_previous: bool) -> None:
        hosts = host_list(scene.pace_us) | {
            "shards": scene.shards,
            "round_trips_ms": [[0, 16, 20], [16, 0, 24], [20, 24, 0]],
        }
        self.store = Store(folder / "store", 61_000 + 8 * (os.getpid() % 500))
        os.environ.update(self.store.environment)
        hosts |= {"store": self.store.settings, "history": {"snapshot_every_ms": 7000}}
        if not is_previous:
            hosts["relay"] = [{"region": region, "host": HOST} for region in RELAY_REGIONS]
        super().__init__(binary, folder, hosts, [])
        self._add_settings("version = 1", "emulate = true")
        if not is_previous:
            self.shorten_spans()
        self._firewall = Firewall(self.nodes)
        self.cuttable = list(range(REPLICAS))
        self.relays = [node for node in self.nodes if node.name.startswith("relay")]
        """They are left out of `nodes`, and fail on their own account."""
        self.nodes = [node for node in self.nodes if node not in self.relays]
        self.upgraded: dict[str, Path] = {}
        """The nodes that start as the next release, and the binary that plays it."""

    def _add_settings(self, after: str, lines: str) -> None:
        for file in self.folder.glob("nodes/*/cluster.toml"):
            file.write_text(
                re.sub(f"(?m)^{re.escape(after)}$", f"{after}\n{lines}", file.read_text())
            )

    def shorten_spans(self) -> None:
        """So that blocks leave the disks within seconds. The previous release has no such keys."""
        self._add_settings("[history]", "span_blocks = 256\ncache_mb = 100")

    def _program(self, node: Node) -> list[str | Path]:
        group = [f"--regid={self._firewall.groups[node.name]}", "--clear-groups"]
        return [*group, "env", *self.release_of(node)]

    def release_of(self, node: Node) -> list[str | Path]:
        later = self.upgraded.get(node.name)
        return ["TIDEWATER_TEST_AS_NEXT_RELEASE=1", later] if later else [self.binary]

    def cut(self, links: set[Link], *, reset: bool = False) -> None:
        self._firewall.cut(links, reset)

    async def metrics(self, node: Node) -> Counter[str]:
        """Each is summed over its labels."""
        sums: Counter[str] = Counter()
        for line in (await page_of(node, "/metrics")).splitlines():
            if line.startswith("tidewater_"):
                name, _, value = line.removeprefix("tidewater_").rpartition(" ")
                sums[name.partition("{")[0]] += int(float(value))
        return sums
