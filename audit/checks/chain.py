"""The blocks themselves: one chain, in the documented order, from a venue that recovers."""

import re
from collections.abc import Iterator

from blake3 import blake3

from audit.checks.actions import may_take
from audit.client.wire import Value, encode
from audit.history import History, name_of, show

RUN_FIRST = ("Cancel", "CancelMany", "CancelLabelled", "CancelAll", "Revoke", "Quote")


def failed_verifications(history: History) -> Iterator[Value]:
    """All but those that name a file which the audit damaged, and its node has not mended.

    A node checks one piece every 2 s, and an old snapshot every 30 s, which outlasts a run.
    """
    damaged = {name for note in history.notes if note.kind == "damaged" for name in note.files}
    for note in history.notes:
        if note.kind == "verified" and note.code != 0:
            named = re.findall(r"([\w-]+)(?: cannot be read|: it is damaged)", note.said)
            if not any(f"{note.node}/{name}" in damaged for name in named):
                yield note


def diverged(history: History) -> Iterator[str]:
    for feed, reply in history.updates("Block"):
        block, where = reply.update.block, f"block {reply.height} at gateway {feed.session.gateway}"
        if block.header.height != reply.height or blake3(block.body).digest() != block.header.body:
            yield f"{where} does not match its header"
        first = history.blocks.get(reply.height)
        if first and first.header != block.header:
            yield f"{where} has {block.header}, and elsewhere {first.header}"
    for height, block in history.blocks.items():
        if parent := history.blocks.get(height - 1):
            if blake3(encode("BlockHeader", parent.header)).digest() != block.header.parent:
                yield f"block {height} does not name its parent"
            if block.header.time < parent.header.time:
                yield f"the clock went back at block {height}"
    for note in failed_verifications(history):
        if note.code == 1:
            yield f"`tidewater verify` found a difference on {note.node}: {note.said}"


def clock(history: History) -> Iterator[str]:
    """Four replicas always have the audit's clock, so the venue's is never far ahead of it."""
    for _, reply in history.updates("Block"):
        if (ahead_ms := reply.update.block.header.time - reply.at_s * 1000) > 1000:
            yield f"block {reply.height} is dated {ahead_ms:.0f} ms after it was read"


def block_order(history: History) -> Iterator[str]:
    for height, block in history.blocks.items():
        taken = False
        for record in block.records:
            ran = record.kind == "Ran"
            if taken and ran and record.entry.action.kind in RUN_FIRST:
                yield f"in block {height}, {show(name_of(record.entry))} follows a take"
            if taken and record.kind == "Removed" and record.cause.kind == "Replaced":
                yield f"in block {height}, a replace cancels {show(name_of(record.order))} too late"
            taken |= record.kind == "Fill" or (
                ran and record.effect.kind == "Placed" and may_take(record.entry.action)
            )


def recovery(history: History) -> Iterator[str]:
    yield from (note.why for note in history.notes if note.kind == "stuck")
    for dismissal in history.dismissals:
        if dismissal.kind == "LoginFailed" or dismissal.reason.startswith("invalid"):
            yield f"a sound client got {dismissal}"
    newest = max((reply.height for _, reply in history.updates("Block")), default=0)
    if history.times("drained") and len(history.blocks) < newest:
        yield f"no gateway gave block {len(history.blocks) + 1} of {newest}"
