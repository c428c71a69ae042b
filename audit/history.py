"""A record, decoded and arranged for the checks."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from audit.client.record import events
from audit.client.wire import Value, decode, decode_run

Name = tuple[int, bytes]
"""A sender and one of its keys."""


@dataclass
class Session:
    gateway: int
    broken_s: float | None = None
    senders: set[int] = field(default_factory=set)

    @property
    def broken(self) -> bool:
        return self.broken_s is not None


@dataclass
class Exchange:
    """A request and all of its replies. Each has `at_s` added."""

    session: Session
    request: Value
    replies: list[Value] = field(default_factory=list)

    @property
    def name(self) -> Name:
        return name_of(self.request.entry)

    @property
    def verdict(self) -> Value:
        """A copy's last verdict, or one of kind `Silence`."""
        return self.replies[-1].verdict if self.replies else Value(kind="Silence")


@dataclass
class Block:
    header: Value
    records: list[Value]
    places: list[int] | None = None
    """Of each record in the whole block, if only some were kept."""


def name_of(entry: Value) -> Name:
    return entry.sender, entry.key


def show(name: Name) -> str:
    return f"{name[0]}/{name[1].hex()}"


class History:
    def __init__(self, path: Path) -> None:
        self.copies: list[Exchange] = []
        self.queries: list[Exchange] = []
        self.feeds: list[Exchange] = []
        self.notes: list[Value] = []
        self.dismissals: list[Value] = []
        """Each `LoginFailed` and `Goodbye`."""
        self._sessions: dict[int, Session] = {}
        self._exchanges: dict[tuple[int, int], Exchange] = {}
        for event in events(path):
            self._add(event)
        self.blocks = self._chain()
        self._unmark_ladders()

    def _unmark_ladders(self) -> None:
        """A gateway marks a throttled ladder, which is still the same message."""
        fed = [record for _, reply in self.updates("Account") for record in reply.update.value]
        for record in [record for _, record in self.records("Ran")] + fed:
            if record.kind == "Ran" and record.entry.action.kind == "Quote":
                record.entry.action.value.cancels_only = False

    def _add(self, event: Value) -> None:
        if event.kind == "opened":
            self._sessions[event.connection] = Session(event.gateway)
        elif event.kind == "broken":
            self._sessions[event.connection].broken_s = event.at_s
        elif event.kind in ("sent", "received"):
            frame = decode(
                "Request" if event.kind == "sent" else "Reply", bytes.fromhex(event.frame)
            )
            frame.at_s = event.at_s
            self._add_frame(event.connection, frame)
        else:
            self.notes.append(event)

    def _add_frame(self, connection: int, frame: Value) -> None:
        session = self._sessions[connection]
        lists = {"Submit": self.copies, "Query": self.queries, "Subscribe": self.feeds}
        if frame.kind in lists:
            exchange = self._exchanges[connection, frame.id] = Exchange(session, frame)
            lists[frame.kind].append(exchange)
        elif frame.kind in ("Copy", "Answer", "Feed", "FeedEnded"):
            self._exchanges[connection, frame.id].replies.append(frame)
        elif frame.kind == "LoggedIn":
            session.senders.add(frame.identity.sender)
        elif frame.kind in ("LoginFailed", "Goodbye"):
            self.dismissals.append(frame)

    def _chain(self) -> dict[int, Block]:
        """The first block seen at each height, for as far as there is no gap."""
        seen: dict[int, Value] = {}
        for _, reply in self.updates("Block"):
            seen.setdefault(reply.height, reply.update.block)
        chain: dict[int, Block] = {}
        while block := seen.get(len(chain) + 1):
            chain[len(chain) + 1] = Block(block.header, decode_run("Record", block.body))
        return chain

    def sightings(self) -> list[Value]:
        """The replies that showed a client a new block."""
        return [reply for _, reply in self.updates("Block")]

    def updates(self, kind: str) -> Iterator[tuple[Exchange, Value]]:
        for feed in self.feeds:
            for reply in feed.replies:
                if reply.kind == "Feed" and reply.update.kind == kind:
                    yield feed, reply

    def answers(self, kind: str) -> Iterator[tuple[Exchange, Value]]:
        for query in self.queries:
            for reply in query.replies:
                if reply.answer.kind == kind:
                    yield query, vars(reply.answer).get("value", reply.answer)

    def past(self, kind: str) -> Iterator[tuple[Exchange, Value]]:
        return ((query, answer) for query, answer in self.answers("Past") if answer.kind == kind)

    def certificates(self) -> Iterator[tuple[Name, Value]]:
        for query, answer in self.past("Certificate"):
            yield (query.request.asker, query.request.query.value.key), answer.value

    def fates(self) -> Iterator[tuple[Name, Exchange, Value]]:
        for query, fate in self.answers("Fate"):
            yield (query.request.asker, query.request.query.key), query, fate
        for query, answer in self.answers("Admin"):
            if answer.kind == "Fate":
                yield name_of(query.request.query.value), query, answer.value

    def records(self, kind: str) -> Iterator[tuple[int, Value]]:
        for height, block in self.blocks.items():
            yield from ((height, record) for record in block.records if record.kind == kind)

    def times(self, note: str) -> list[float]:
        return [event.at_s for event in self.notes if event.kind == note]

    @cached_property
    def ran(self) -> dict[Name, tuple[int, Value]]:
        """The height and record of each key's first run."""
        runs = list(self.records("Ran"))
        return {name_of(record.entry): (height, record) for height, record in reversed(runs)}

    @cached_property
    def costs(self) -> dict[Name, int]:
        """Of the messages that cost more than their list price."""
        details = (r for _, r in self.records("Detail") if r.detail.kind == "Cost")
        return {name_of(record.message): record.detail.value for record in details}

    @cached_property
    def cut(self) -> set[Name]:
        """The takes that were cut short for their share."""
        details = (r for _, r in self.records("Detail") if r.detail.kind == "Cost")
        return {name_of(record.message) for record in details if record.detail.value == 0}

    @cached_property
    def copies_of(self) -> dict[Name, list[Exchange]]:
        copies = defaultdict(list)
        for copy in self.copies:
            copies[copy.name].append(copy)
        return copies
