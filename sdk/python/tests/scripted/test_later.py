"""The SDK against a gateway of a later release."""

import asyncio
import json
from collections.abc import AsyncIterator
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import Json, Venue, two_gateways

import tidewater as tw
from tidewater import outcomes, streams

NEW: Json = {"type": "from_the_future", "size": "1"}
CANCEL = tw.Cancel(UUID(int=9))
NAME: Json = {"sender": 5, "key": str(UUID(int=9))}


def ran(effect: Json) -> Json:
    return {"type": "outcome", "outcome": {"height": 101, "effect": effect, "details": {"new": 1}}, "new": 1}


@pytest.fixture
async def venue(tmp_path: Path) -> AsyncIterator[Venue]:
    async with two_gateways(tmp_path) as venue:
        yield venue


async def test_a_new_effect_or_rejection_is_still_an_outcome(venue: Venue) -> None:
    sender, peer = await venue.login()
    rejected = {"type": "rejected", "reason": "new", "message": "no"}
    for effect, read in [(NEW, outcomes.Unknown()), (rejected, outcomes.Rejected("new", "no"))]:
        pending = await sender.submit(CANCEL)
        await peer.reply("from_the_future", id=1)
        await peer.judge(ran(effect))
        assert await pending == tw.Outcome(101, read, outcomes.Details())
        fate = asyncio.create_task(sender.fate(pending.key))
        await peer.answer_look_up({**ran(effect), "type": "ran"})
        assert await fate == outcomes.Ran(await pending)


async def test_a_new_refusal_is_a_refusal_and_a_new_verdict_is_a_doubt(venue: Venue) -> None:
    sender, peer = await venue.login_alone()
    refused = {"type": "refused", "error": {"code": "new", "message": "no"}}
    pending = await sender.submit(CANCEL)
    await peer.judge(refused)
    assert isinstance(await pending.fate(), tw.Refused)
    for verdict in (refused, ran({"type": "swept", "orders": 1})):
        pending = await sender.submit(CANCEL)
        await peer.judge(verdict | NEW)
        await asyncio.wait_for(peer.judge(refused), 20)
        await peer.answer_look_up({**ran({"type": "done"}), "type": "ran"})
        assert (await pending).effect == outcomes.Done()


async def test_a_feed_keeps_all_that_is_known(venue: Venue) -> None:
    sender, peer = await venue.login()
    account = await sender.watch_account(0, 1)
    feed = {"type": "feed", "id": (await peer.request("subscribe"))["id"]}
    message = {"type": "ran", **NAME, "account": 0}
    records = [
        NEW,
        {"type": "removed", "order": NAME, "account": 0, "market": "A", "size": "1", "cause": NEW},
        {**message, "action": NEW, "effect": NEW},
        {**message, "action": {"type": "admin", "command": "new"}, "effect": {"type": "done"}},
        {**message, "action": {"type": "cancel", "order": NAME["key"], "new": 1}, "effect": {"type": "done"}},
        {"type": "insurance", "account": 0, "amount": "0.000001"},
    ]
    updates = [NEW, {"type": "account", "records": records}]
    await peer.socket.send(
        json.dumps([{**feed, "height": n, "update": it} for n, it in enumerate(updates, 1)])
    )
    name = tw.views.OrderName(5, CANCEL.order)
    known = [
        streams.Removed(name, 0, "A", Decimal(1), streams.Cause("from_the_future")),
        streams.Ran(5, name.key, None, 0, outcomes.Unknown()),
        streams.Ran(5, name.key, None, 0, outcomes.Done()),
        streams.Ran(5, name.key, CANCEL, 0, outcomes.Done()),
        streams.Insurance(0, Decimal("0.000001")),
    ]
    assert await anext(account) == (2, streams.Account(known))
