"""A client never goes back in time. A gateway's answers reflect what it has said on that connection, but
another may be behind. So a connection is asked only once it has shown the newest block of which any other has
told."""

from typing import NamedTuple

from ._connection import Connection


class Told(NamedTuple):
    newest: int = 0
    source: Connection | None = None
    """The connection that spoke last."""
    elsewhere: int = 0
    """The newest block of what was said before that one took over."""
    sealed: int = 0
    """The newest block that is known to be sealed."""

    def and_block(self, source: Connection, height: int, is_sealed: bool) -> "Told":
        """`source` has told of something in block `height`, which may still be open."""
        sealed = max(self.sealed, height if is_sealed else height - 1)
        if source is self.source and height <= self.newest and sealed == self.sealed:
            return self
        return Told(max(self.newest, height), source, self.due_from(source), sealed)

    def due_from(self, connection: Connection) -> int:
        """The block that `connection` must have sealed for its answers to reflect all of it."""
        return self.elsewhere if connection is self.source else self.newest

    def is_ahead_of(self, connection: Connection) -> bool:
        return connection.sealed < self.due_from(connection)
