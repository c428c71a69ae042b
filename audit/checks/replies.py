"""What clients were told, against what the blocks say."""

from collections.abc import Iterator

import xxhash

from audit.checks.excuses import faults_of
from audit.client.keys import DEADLINE_MS, MOST_AHEAD_MS, created_ms
from audit.client.wire import Value, encode
from audit.history import History, Name, name_of, show

CANNOT_RUN = ("Refused", "Expired", "KeyReused", "TooOld")


def _outcome(history: History, name: Name) -> Value | None:
    height, record = history.ran.get(name, (0, None))
    return record and Value(height=height, effect=record.effect)


def lost(history: History) -> Iterator[str]:
    for copy in history.copies:
        truth = _outcome(history, copy.name)
        if not truth and any(reply.verdict.kind == "Ack" for reply in copy.replies):
            yield f"{show(copy.name)} was acknowledged, and is in no block"
        if copy.verdict.kind == "Outcome" and copy.verdict.outcome != truth:
            yield f"{show(copy.name)} was told {copy.verdict.outcome}, but the blocks say {truth}"
    for name, _, fate in history.fates():
        truth = _outcome(history, name)
        if (fate.kind == "Ran" and fate.outcome != truth) or (
            fate.kind == "Committed" and not truth
        ):
            yield f"a look-up of {show(name)} said {fate}, but the blocks say {truth}"


def unanswered(history: History) -> Iterator[str]:
    drained_s = min(history.times("drained"), default=0)
    for copy in history.copies:
        kinds = [reply.verdict.kind for reply in copy.replies]
        final = kinds[1:] if kinds[:1] == ["Ack"] else kinds
        excused = copy.session.broken or not drained_s
        if len(final) > 1 or "Ack" in final or not (final or excused):
            yield f"{show(copy.name)} at gateway {copy.session.gateway} got verdicts {kinds}"
    for query in history.queries:
        excused = query.session.broken or not drained_s
        if len(query.replies) > 1 or not (query.replies or excused):
            yield f"{query.request} got {len(query.replies)} answers"


def drained(history: History) -> Iterator[str]:
    """A gateway that is asked to stop first answers every copy that it has passed on."""
    for fault in (fault for fault in faults_of(history) if fault.what == "drain"):
        for copy in filter(fault.hits_gateway, history.copies):
            if not fault.start_s < (copy.session.broken_s or 0) < fault.undone_s:
                continue
            was_taken = copy.name in history.ran and len(history.copies_of[copy.name]) == 1
            if copy.verdict.kind == "Ack" or (copy.verdict.kind == "Silence" and was_taken):
                yield f"gateway {copy.session.gateway} stopped with {show(copy.name)} in flight"


def refused_but_executed(history: History) -> Iterator[str]:
    link = next((note for note in history.notes if note.kind == "linked"), None)
    for name, (height, record) in history.ran.items():
        # The command line made the link with its owner's key, and `links` judges what it sent.
        if link and (
            name[0] == link.sender
            or (
                name[0] == link.owner
                and created_ms(name[1]) < link.at_s * 1000
                and name not in history.copies_of
            )
        ):
            continue
        copies = history.copies_of.get(name, [])
        kinds = [c.verdict.kind for c in copies if c.request.entry.action == record.entry.action]
        if all(kind in CANNOT_RUN for kind in kinds):
            yield f"{show(name)} ran in block {height}, though its copies got {kinds}"
        if any(copy.verdict.kind == "Expired" for copy in copies):
            yield f"{show(name)} ran in block {height}, and a copy was told that it never would"
    for name, _, fate in history.fates():
        if fate.kind == "NeverRan" and name in history.ran:
            yield f"{show(name)} ran, and a look-up said that it never would"


def executed_twice(history: History) -> Iterator[str]:
    seen: set[Name] = set()
    for height, record in history.records("Ran"):
        if (name := name_of(record.entry)) in seen:
            yield f"{show(name)} ran again in block {height}"
        seen.add(name)
    for copy in history.copies:
        _, first = history.ran.get(copy.name, (0, None))
        same = first and first.entry.action == copy.request.entry.action
        if copy.verdict.kind == "Outcome" and first and not same:
            yield f"{show(copy.name)} gave its outcome to other content"
        if copy.verdict.kind == "KeyReused" and (same or not first):
            yield f"{show(copy.name)} was called reused, but no other content ran under it"
    for name, _, fate in history.fates():
        if fate.kind in ("Ran", "Committed") and name in history.ran:
            action = encode("Action", history.ran[name][1].entry.action)
            if fate.content != xxhash.xxh3_64_intdigest(action) & 0xFFFFFFFF:
                yield f"a look-up of {show(name)} named other content than ran"


def deadline(history: History) -> Iterator[str]:
    # A message is ordered between the seal before its block and its own.
    for (sender, key), (height, _) in history.ran.items():
        before = history.blocks.get(height - 1)
        if before and before.header.time > created_ms(key) + DEADLINE_MS:
            yield f"{show((sender, key))} ran in block {height}, after its deadline"
        if created_ms(key) > history.blocks[height].header.time + MOST_AHEAD_MS:
            yield f"{show((sender, key))} ran in block {height}, over 1 s before it was created"
    for copy in history.copies:
        if copy.verdict.kind == "Expired" and _is_early(copy.name, copy.replies[-1]):
            yield f"{show(copy.name)} was called expired before its deadline"
    drained_s = min(history.times("drained"), default=float("inf"))
    for name, query, fate in history.fates():
        if fate.kind == "NeverRan" and _is_early(name, query.replies[0]):
            yield f"{show(name)} was said never to run before its deadline"
        if fate.kind in ("Unseen", "Committed") and query.request.at_s > drained_s:
            yield f"a look-up of {show(name)} after its deadline was not final: {fate.kind}"


def guards(history: History) -> Iterator[str]:
    for note in history.notes:
        if note.kind == "probe" and note.got != note.expected:
            yield f"{note.what} got {note.got}, not {note.expected}"


def _is_early(name: Name, reply: Value) -> bool:
    """All nodes share the audit's clock, so the venue's is never ahead of it."""
    return bool(reply.at_s * 1000 < created_ms(name[1]) + DEADLINE_MS)
