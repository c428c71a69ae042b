"""Orders that replace one another, and the cancels of them."""

import asyncio
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import Json, Peer, two_gateways

import tidewater as tw
from tidewater.actions import OrderName

RAN: Json = {"type": "outcome", "outcome": {"height": 101, "effect": {"type": "done"}}}
REFUSED: Json = {"type": "refused", "error": {"code": "invalid", "message": "no"}}
IN_DOUBT: Json = {"type": "in_doubt"}
PLACED: Json = {
    "type": "outcome",
    "outcome": {"height": 101, "effect": {"type": "placed", "market": "A", "filled": "0", "resting": "1"}},
}
BID = tw.Order(0, "A", "buy", Decimal(1), Decimal(1))
RESTING = UUID(int=7)
DIVIDER: Json = {"sender": 2**32 - 1, "key": str(UUID(int=0))}
STOPPED_EARLY = tw.outcomes.Cancelled(None, Decimal(0))


async def chain_of_three(sender: tw.Sender) -> list[tw.Pending]:
    order = tw.Order(0, "A", "buy", Decimal(1), Decimal(1))
    first = await sender.submit(tw.Place(order))
    second = await sender.submit(tw.Replace(first.key, order))
    return [first, second, await sender.submit(tw.Amend(second.key, order))]


async def test_a_replace_never_overtakes_the_order_that_it_replaces(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        for pending in await chain_of_three(sender):
            # Each link needs a second copy, which the next link would have passed.
            for verdict in (IN_DOUBT, RAN):
                assert (await peer.judge(verdict))["key"] == str(pending.key)
            assert (await pending).height == 101


async def test_a_replace_never_overtakes_its_order_at_another_gateway(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, first = await venue.login()
        peers, gateways = [first], set()
        for pending in await chain_of_three(sender):
            for verdict in (IN_DOUBT, RAN):
                peer = await venue.next_asked(peers)
                assert (await peer.judge(verdict))["key"] == str(pending.key)
                gateways.add(peer.gateway)
            assert (await pending).height == 101
        assert gateways == {0, 1}


def naming(sender: tw.Sender, *keys: UUID) -> Json:
    return {"type": "cancel_many", "orders": [{"sender": sender.id, "key": str(key)} for key in keys]}


def chain(sender: tw.Sender, *keys: UUID) -> Json:
    """What is sent for a plain cancel of the last."""
    action = naming(sender, *keys)
    action["orders"].insert(-1, DIVIDER | {"key": str(keys[-1])})
    return action


def ran(kind: str, height: int = 101, **fields: object) -> Json:
    return {"type": "outcome", "outcome": {"height": height, "effect": {"type": kind, **fields}}}


@pytest.mark.parametrize("is_plain", [False, True])
async def test_an_owner_cancels_its_agents_chain_under_the_agents_number(
    tmp_path: Path, is_plain: bool
) -> None:
    async with two_gateways(tmp_path) as venue:
        (agent, peer), key = await venue.login_alone(), tw.SigningKey.generate()
        venue.crowd.append(key.public_key)
        owner = await venue.client.login(key)
        first, _, third = await chain_of_three(agent)
        many = tw.CancelMany([OrderName(agent.id, third.key)])
        cancel = await owner.submit(tw.Cancel(third.key) if is_plain else many)
        assert (await peer.request("submit"))["key"] == str(first.key)
        sent = await peer.judge(
            ran("cancelled", market=None, size="0") if is_plain else ran("swept", orders=1)
        )
        assert (sent["sender"], sent["key"]) == (owner.id, str(cancel.key))
        assert sent["action"]["orders"][::2] == naming(agent, first.key, third.key)["orders"]
        assert (await cancel).effect == (STOPPED_EARLY if is_plain else tw.outcomes.Swept(1))


async def test_a_chains_cancel_is_one_message_under_the_callers_key(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        first, _, third = await chain_of_three(sender)
        cancel = await sender.submit(tw.Cancel(third.key))
        assert (await peer.judge(RAN))["key"] == str(first.key)
        # No link goes out while it is in doubt.
        for verdict in (IN_DOUBT, ran("cancelled", market=None, size="0")):
            sent = await peer.judge(verdict)
            assert (sent["key"], sent["action"]) == (str(cancel.key), chain(sender, first.key, third.key))
        assert (await cancel).effect == STOPPED_EARLY


async def assert_cancel_takes(sender: tw.Sender, peer: Peer, named: UUID, earlier: UUID) -> None:
    await sender.submit(tw.Cancel(named))
    action = (await peer.request("submit"))["action"]
    assert action in (chain(sender, earlier, named), chain(sender, earlier, RESTING, named))


async def test_a_cancel_takes_an_order_that_its_chain_failed_to_replace(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        first, _, third = await chain_of_three(sender)
        for verdict in (RAN, REFUSED, RAN):
            await peer.judge(verdict)
        await third
        await assert_cancel_takes(sender, peer, third.key, first.key)


@pytest.mark.parametrize("is_resent_last", [False, True])
async def test_a_cancel_finds_a_refused_link_that_was_sent_again_and_placed(
    tmp_path: Path, is_resent_last: bool
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()

        async def replace(old: UUID, verdict: Json, key: UUID | None = None) -> UUID:
            link = await sender.submit(tw.Replace(old, BID), key=key)
            await asyncio.gather(link.fate(), peer.judge(verdict))
            return link.key

        second = await replace(RESTING, REFUSED)
        third = await replace(second, REFUSED) if is_resent_last else None
        await replace(RESTING, PLACED, second)
        await assert_cancel_takes(sender, peer, third or await replace(second, REFUSED), second)


@pytest.mark.parametrize("is_refused", [False, True])
async def test_a_cancel_finds_the_order_before_a_link_that_the_switch_holds_back(
    tmp_path: Path, is_refused: bool
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        arming = asyncio.create_task(sender.cancel_on_disconnect(3_600))
        await peer.judge(REFUSED if is_refused else {"type": "ack"})
        key = None if is_refused else venue.client.fresh_key()
        link = asyncio.create_task(sender.submit(tw.Replace(RESTING, BID), key=key))
        await asyncio.sleep(0.01)
        await assert_cancel_takes(sender, peer, key or (await link).key, RESTING)
        for task in (arming, link):
            task.cancel()
        await asyncio.gather(arming, link, return_exceptions=True)


async def failed_link(sender: tw.Sender, peer: Peer, old: UUID) -> UUID:
    link = await sender.submit(tw.Replace(old, BID))
    await asyncio.gather(link.fate(), peer.judge(REFUSED))
    return link.key


async def test_a_chains_cancel_that_is_refused_has_sent_nothing_else(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        cancel = await sender.submit(tw.Cancel(await failed_link(sender, peer, RESTING)))
        await peer.judge(REFUSED)
        await sender.submit(tw.AddAccount())
        assert (await peer.request("submit"))["action"] == {"type": "add_account"}
        assert isinstance(await cancel.fate(), tw.Refused)


@pytest.mark.parametrize(
    ("verdict", "expected"),
    [(ran("rejected", reason="order_gone", message=""), tw.Outcome), (REFUSED, tw.FateUnknown)],
)
async def test_a_chain_that_may_begin_with_an_agents_order_is_not_done_while_that_may_rest(
    tmp_path: Path, verdict: Json, expected: type
) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        cancel = await sender.submit(tw.Cancel(await failed_link(sender, peer, RESTING)))
        await peer.judge(ran("swept", orders=0))
        assert (await peer.judge(verdict))["action"] == {"type": "cancel", "order": str(RESTING)}
        assert type(await cancel.fate()) is expected


async def test_names_that_do_not_fit_are_cancelled_before_the_callers_key_is_sent(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        old = [venue.client.fresh_key() for _ in range(200)]
        links = [await failed_link(sender, peer, key) for key in old]
        cancel = await sender.submit(tw.CancelMany([OrderName(sender.id, key) for key in links]))
        most, one = ran("swept", orders=199), ran("swept", orders=1)
        for verdict, keys in ((IN_DOUBT, old[:199]), (most, old[:199]), (one, old[199:])):
            assert (await peer.judge(verdict))["action"]["orders"] == [
                *naming(sender, *keys)["orders"],
                DIVIDER,
            ]
        last = await peer.judge(ran("swept", orders=0))
        assert (last["key"], last["action"]) == (str(cancel.key), naming(sender, *links))
        for _ in old:
            await peer.judge(GONE)
        assert (await cancel).effect == tw.outcomes.Swept(200)


GONE = ran("rejected", reason="order_gone", message="")


async def resend(sender: tw.Sender, peer: Peer, key: UUID, repeat: Json) -> tw.Pending:
    """Sends a cancel again whose key has run as one that swept nothing, and gives its repeat that verdict."""
    peer.height = 101
    cancel = await sender.submit(tw.Cancel(RESTING), key=key)
    await peer.judge({"type": "key_reused"})
    await peer.answer_look_up(ran("swept", orders=0) | {"type": "ran"})
    await peer.judge(repeat)
    return cancel


async def test_a_rejection_of_the_repeat_is_not_the_fate_of_a_resent_cancel(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(50):
        sender, peer = await venue.login_alone()
        ambiguous = ran("rejected", reason="ambiguous", message="")
        cancel = await resend(sender, peer, venue.client.fresh_key(), ambiguous)
        assert isinstance(await cancel.fate(), tw.FateUnknown)
