"""What happens to a node's disk while it is down."""

import shutil
from pathlib import Path
from random import Random

from audit.rig.layout import Node

HEADER_BYTES = 16
"""Left whole: a node rightly exits on a file that names another format or version."""


def remember(node: Node) -> None:
    """Keeps the copy that `old` goes back to. The node must not be running."""
    shutil.rmtree(node.folder / "old", ignore_errors=True)
    shutil.copytree(node.folder / "data", node.folder / "old")


def spoil(node: Node, how: str, random: Random) -> list[Path]:
    """Gives the files that it damaged."""
    data, damaged = node.folder / "data", []
    # A wiped node may have been killed again before it made one.
    data.mkdir(exist_ok=True)
    if how == "kept":
        remember(node)
    elif how in ("wiped", "old"):
        shutil.rmtree(data)
        if how == "old":
            shutil.copytree(node.folder / "old", data)
    else:
        files = sorted(f for f in data.rglob("*") if f.is_file() and f.stat().st_size)
        for file in random.sample(files, (len(files) + 1) // 2):
            content = bytearray(file.read_bytes())
            # Logs may be padded with zeros, where damage would prove nothing.
            used = len(content.rstrip(b"\0"))
            if used > HEADER_BYTES:
                at = random.randrange(HEADER_BYTES, used)
                content[at] ^= 0xFF
                file.write_bytes(content[:at] if how == "torn" else content)
                damaged.append(file)
    return damaged
