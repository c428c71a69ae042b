"""Cuts links with nftables, since a relay in Python could not carry the load.

Each node runs in a group of its own, which marks the connections that it opens. The rules belong
to the run's own network namespace, and end with it.
"""

import socket
import subprocess
from pathlib import Path

from audit.rig.layout import Node
from audit.rig.relay import Link

FIRST_GROUP = 5000
RULES = """table ip audit {
  set out { type mark . inet_service; }
  set back { type mark . inet_service; }
  set refuse { type mark . inet_service; }
  chain sent { type filter hook output priority 0; ct state new ct mark set meta skgid map {%s}; }
  chain received {
    type filter hook input priority 0;
    ct direction original ct mark . tcp dport @refuse reject with tcp reset
    ct direction original ct mark . tcp dport @out drop
    ct direction reply ct mark . tcp sport @back drop
  }
}"""


def _apply(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Firewall:
    def __init__(self, nodes: list[Node]) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError("this needs a network namespace of its own: use audit/heavy.sh")
        self.groups = {node.name: group for group, node in enumerate(nodes, FIRST_GROUP)}
        self._ports = {node.name: node.link_ports for node in nodes}
        _apply(RULES % ", ".join(f"{group} : {group}" for group in self.groups.values()))
        # Otherwise the packets that follow a long cut lose their mark.
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")

    def cut(self, links: set[Link], reset: bool) -> None:
        def dialled(links: set[Link]) -> list[str]:
            return [f"{self.groups[a]} . {port}" for a, b in links for port in self._ports[b]]

        backward = {(b, a) for a, b in links}
        sets = {"refuse": links} if reset else {"out": links, "back": backward}
        lines = [f"flush set ip audit {name}" for name in ("out", "back", "refuse")]
        for name, members in sets.items():
            lines += [f"add element ip audit {name} {{ {it} }}" for it in dialled(members)]
        _apply("\n".join(lines))
