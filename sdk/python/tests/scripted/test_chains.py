"""Orders that replace one another, and the cancels of them."""

import asyncio
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import pytest
from gateway import Json, Peer, Venue, two_gateways

import tidewater as tw

RAN: Json = {"type": "outcome", "outcome": {"height": 101, "effect": {"type": "done"}}}
REFUSED: Json = {"type": "refused", "error": {"code": "invalid", "message": "no"}}
AMBIGUOUS: Json = {
    "type": "outcome",
    "outcome": {"height": 101, "effect": {"type": "rejected", "reason": "ambiguous", "message": "which?"}},
}
THROTTLE: Json = {"class": "cancel", "rate_per_s": 1, "retry_after_ms": 2_500}
THROTTLED: Json = {"type": "refused", "error": {"code": "throttled", "message": "no", "throttle": THROTTLE}}
IN_DOUBT: Json = {"type": "in_doubt"}
NOT_NOW: Json = {"type": "refused", "error": {"code": "key_in_future", "message": "no"}}
PLACED: Json = {
    "type": "outcome",
    "outcome": {"height": 101, "effect": {"type": "placed", "market": "A", "filled": "0", "resting": "1"}},
}
BID = tw.Order(0, "A", "buy", Decimal(1), Decimal(1))
RESTING = UUID(int=7)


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


@pytest.mark.parametrize(("verdict", "expected"), [(RAN, tw.Outcome), (AMBIGUOUS, tw.FateUnknown)])
async def test_an_owner_that_names_its_agents_link_cancels_the_chain_or_is_not_told_so(
    tmp_path: Path, verdict: Json, expected: type
) -> None:
    async with two_gateways(tmp_path) as venue:
        (agent, peer), key = await venue.login_alone(), tw.SigningKey.generate()
        venue.crowd.append(key.public_key)
        owner = await venue.client.login(key)
        first, _, third = await chain_of_three(agent)
        cancel = await owner.submit(tw.CancelMany([tw.actions.OrderName(agent.id, third.key)]))
        assert (await peer.request("submit"))["key"] == str(first.key)
        assert (await peer.judge(RAN))["key"] == str(cancel.key)
        earlier = await asyncio.wait_for(peer.judge(verdict), 50)
        assert earlier["action"]["orders"] == [{"sender": agent.id, "key": str(first.key)}]
        assert type(await cancel.fate()) is expected


async def test_a_cancel_of_a_chain_that_is_itself_ambiguous_says_so(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        _, _, third = await chain_of_three(sender)
        cancel = await sender.submit(tw.Cancel(third.key))
        await peer.request("submit")
        for _ in range(2):
            await peer.judge(AMBIGUOUS)
        effect = (await cancel).effect
        assert isinstance(effect, tw.outcomes.Rejected)
        assert effect.reason == "ambiguous"


async def test_a_cancel_of_an_unsent_link_cancels_the_one_that_was_sent(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        first, _, third = await chain_of_three(sender)
        cancel = await sender.submit(tw.Cancel(third.key))
        assert [(await peer.judge(RAN))["key"] for _ in range(2)] == [str(first.key), str(cancel.key)]
        # No link goes out while this one is in doubt.
        for verdict in (IN_DOUBT, RAN):
            assert (await peer.judge(verdict))["action"] == {"type": "cancel", "order": str(first.key)}
        assert (await cancel).height == 101


async def test_a_cancel_is_not_done_while_an_order_of_its_chain_may_rest(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login_alone()
        first, _, third = await chain_of_three(sender)
        for verdict in (RAN, REFUSED, RAN):
            await peer.judge(verdict)
        await third
        cancel = await sender.submit(tw.Cancel(third.key))
        await peer.judge(RAN)
        assert (await asyncio.wait_for(peer.judge(REFUSED), 50))["action"]["order"] == str(first.key)
        assert isinstance(await cancel.fate(), tw.FateUnknown)


@pytest.mark.parametrize("failure", [THROTTLED, {"type": "expired"}])
async def test_a_cancel_outlasts_the_failure_of_an_earlier_orders_cancel(
    tmp_path: Path, failure: Json
) -> None:
    async with two_gateways(tmp_path) as venue:
        sender, peer = await venue.login(gateways=venue.options.gateways[:1], retry_for_s=2)
        first, _, third = await chain_of_three(sender)
        cancel = await sender.submit(tw.Cancel(third.key))
        await peer.request("submit")
        await peer.judge(RAN)
        failed = await peer.judge(failure)
        async with asyncio.timeout(20):
            # No link goes out meanwhile.
            again = await peer.judge(RAN)
        assert (again["action"], again["key"] != failed["key"]) == (failed["action"], True)
        assert failed["action"] == {"type": "cancel", "order": str(first.key)}
        assert (await cancel).height == 101


async def assert_cancel_takes(sender: tw.Sender, peer: Peer, named: UUID, earlier: UUID) -> None:
    await sender.submit(tw.Cancel(named))
    await peer.judge(RAN)
    assert (await asyncio.wait_for(peer.judge(RAN), 1))["action"] == {"type": "cancel", "order": str(earlier)}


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


async def hasty_cancel(venue: Venue) -> tuple[tw.Sender, Peer, tw.Pending]:
    """The cancel of a link that failed to replace its order, from a client that soon gives up."""
    sender, peer = await venue.login(gateways=venue.options.gateways[:1], retry_for_s=0.001, patience_s=1)
    link = await sender.submit(tw.Replace(RESTING, BID))
    await asyncio.gather(link.fate(), peer.judge(REFUSED))
    return sender, peer, await sender.submit(tw.Cancel(link.key))


@pytest.mark.parametrize(("later", "expected"), [([NOT_NOW], tw.Refused), ([RAN, RAN], tw.Outcome)])
async def test_a_chains_cancel_is_refused_only_if_no_part_of_it_ran(
    tmp_path: Path, later: list[Json], expected: type
) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(5):
        _, peer, cancel = await hasty_cancel(venue)
        for verdict in (NOT_NOW, *later):
            await peer.judge(verdict)
        assert type(await cancel.fate()) is expected


async def test_an_unknown_cancel_goes_on_and_has_not_run_until_its_order_is_gone(tmp_path: Path) -> None:
    async with two_gateways(tmp_path) as venue, asyncio.timeout(10):
        sender, peer, cancel = await hasty_cancel(venue)
        await peer.judge(RAN)
        while not cancel.done():
            await peer.judge(NOT_NOW)
        assert isinstance(await cancel.fate(), tw.FateUnknown)
        assert await sender.fate(cancel.key) == tw.outcomes.Committed()
        assert (await peer.judge(RAN))["action"]["order"] == str(RESTING)
        await asyncio.sleep(0.05)
        assert isinstance(await sender.fate(cancel.key), tw.outcomes.Ran)
