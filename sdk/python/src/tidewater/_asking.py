"""One attempt at a query, at a gateway that must not be behind what the client has been told."""

import asyncio
from typing import Any

from . import _wire as wire
from ._connection import Connection
from ._link import Link
from ._time import Backoff
from ._told import Told
from .errors import QueryFailed
from .outcomes import Committed, Ran, Unseen

# These never change once they are there, and so can be read while no blocks are made.
_RECORDS = ("fate", "details", "block", "certificate", "certificates")
_STATELESS = ("share", "usage")
_NEWEST_HEADER = {"type": "header", "height": None}


class Setback(Exception):
    """Another attempt may be answered."""


class _Busy(Setback):
    """The same connection will take it later."""


class Unavailable(Setback):
    """That attempt is best made at another gateway."""


async def ask_in_order(
    link: Link, connection: Connection, sender: int, query: dict[str, Any], told: Told
) -> wire.AnswerBody:
    is_record = query["type"] in _RECORDS or (query["type"] == "header" and query != _NEWEST_HEADER)
    answer = await _ask_at(connection, sender, query) if is_record and told.is_ahead_of(connection) else None
    if answer is None or not _is_final(answer):
        await catch_up(connection, sender, told)
        answer = await _ask_at(connection, sender, query)
    if answer.error:
        raise QueryFailed(answer.error)
    # A view of one block may already hold the next one's cancels and post-only orders.
    if view := answer.book or answer.account or answer.margin or answer.status:
        link.hear(connection, view.height + 1)
    elif header := answer.block.header if answer.block else answer.header:
        link.hear(connection, header.height, is_sealed=True)
    elif isinstance(answer.fate, Ran):
        link.hear(connection, answer.fate.outcome.height)
    elif not is_record and query["type"] not in _STATELESS:
        link.hear(connection, await _sealed_by_now(connection, sender) + 1)
    return answer


async def catch_up(connection: Connection, sender: int, told: Told) -> None:
    """Returns if the node that answers `connection` has all that was `told`."""
    if told.is_ahead_of(connection) and await _sealed_at(connection, sender) < told.due_from(connection):
        raise Setback


def _is_final(answer: wire.AnswerBody) -> bool:
    """Whether an answer about a record holds however far behind its gateway is."""
    if answer.error:
        return answer.error.code in ("too_old", "epoch_ended")
    return not isinstance(answer.fate, Unseen | Committed)


async def _sealed_by_now(connection: Connection, sender: int) -> int:
    """Dates an answer that has just come. It waits out `busy`, or the answer would be asked for again."""
    backoff, before = Backoff(), connection.sealed
    # A header that another query gets meanwhile is as good.
    while connection.sealed == before:
        try:
            return await _sealed_at(connection, sender)
        except _Busy:
            await asyncio.sleep(backoff.next_wait_s())
    return connection.sealed


async def _sealed_at(connection: Connection, sender: int) -> int:
    """A pong would not do: queries may go to a follower, which has a height of its own."""
    answer = await _ask_at(connection, sender, _NEWEST_HEADER)
    if answer.header is None:
        raise QueryFailed(answer.error) if answer.error else Setback
    connection.sealed = answer.header.height
    return connection.sealed


async def _ask_at(connection: Connection, sender: int, query: dict[str, Any]) -> wire.AnswerBody:
    reply = await connection.call({"type": "query", "sender": sender, "query": query})
    if not isinstance(reply, wire.Answer):
        raise Setback
    if (problem := reply.answer.error) and problem.code in ("busy", "unavailable"):
        raise _Busy if problem.code == "busy" else Unavailable
    return reply.answer
