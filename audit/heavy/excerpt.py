"""The record of the audit's own clients, with only their part of each block."""

import copy
from collections.abc import Iterator
from io import BytesIO
from pathlib import Path
from typing import Self

from audit.client.wire import Value, read
from audit.history import Block, History

SEEN = "(BlockHeader, Digest)"


class Excerpt(History):
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.seen = {it.name: _headers(it) for it in sorted(folder.glob("seen-*"))}
        """By source: each header, and the hash that its body really had."""
        super().__init__(folder / "record.jsonl")
        for feed, reply in self.updates("Header"):
            source, header = f"the headers of gateway {feed.session.gateway}", reply.update.header
            self.seen.setdefault(source, []).append((header, header.body))
        self._sightings = [reply for _, reply in self.updates("Header")]
        self.feeds = [feed for feed in self.feeds if feed.request.topic.kind != "Headers"]
        self.cast = next(note for note in self.notes if note.kind == "cast")
        """The first sender, account and market of the `speculators`, and of the `generator`."""

    def _chain(self) -> dict[int, Block]:
        return {n: Block(it, [], []) for n, (it, _) in enumerate(self.seen["seen-live"], 1)}

    def sightings(self) -> list[Value]:
        return self._sightings

    def fill_blocks(self) -> None:
        """Reads what the scanner has extracted."""
        stream = BytesIO(data := (self.folder / "extract").read_bytes())
        while stream.tell() < len(data):
            height, place, record = read("(Height, u32, Record)", stream)
            block = self.blocks[height]
            block.records.append(record)
            block.places = [*(block.places or []), place]
        self._unmark_ladders()

    def without_speculators(self) -> Self:
        """For the checks whose model knows no stops."""
        first = dict(zip(("sender", "account", "market"), self.cast.speculators, strict=True))
        senders = range(first["sender"], self.cast.generator[0])

        def is_theirs(record: Value) -> bool:
            field, number = next(_subjects(record), ("market", 0))
            return bool(number >= first[field])

        rest = copy.copy(self)
        for cached in ("ran", "costs", "cut", "copies_of"):
            vars(rest).pop(cached, None)
        rest.blocks = {
            height: Block(block.header, [it for it in block.records if not is_theirs(it)])
            for height, block in self.blocks.items()
        }
        rest.copies = [it for it in self.copies if it.name[0] not in senders]
        rest.queries = [it for it in self.queries if it.request.asker not in senders]
        rest.feeds = [it for it in self.feeds if it.request.asker not in senders]
        return rest


def _headers(path: Path) -> list[tuple[Value, bytes]]:
    stream = BytesIO(data := path.read_bytes())
    return [read(SEEN, stream) for _ in iter(stream.tell, len(data))]


def _subjects(value: Value) -> Iterator[tuple[str, int]]:
    """The senders, accounts and markets that a record names. The first says whose it is."""
    for field, part in vars(value).items():
        if isinstance(part, Value):
            yield from _subjects(part)
        elif field in ("sender", "account", "market") and part is not None:
            yield field, part
