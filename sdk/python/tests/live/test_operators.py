"""Named operator keys, against a real venue."""

from decimal import Decimal as D

from test_venue import Login, effect, new_trader

import tidewater as tw
from tidewater import actions, outcomes


async def test_a_payment_over_a_keys_limit_waits_for_a_second(client: tw.Client, login: Login) -> None:
    operator, payers = await login("operator"), []
    _, account = await new_trader(client, operator)
    for key in (tw.SigningKey.generate(), tw.SigningKey.generate()):
        public = key.public_key
        await operator.execute(
            actions.Admin(
                "set_operator_key", name=public[:8], public_key=public, roles=["money"], daily_limit=D(5)
            )
        )
        payers.append(await client.login(key))
    ann, bob = payers
    assert [it.daily_limit for it in await ann.operator_keys() if it.sender == ann.id] == [5]

    payment = actions.Admin("credit", account=account, amount=D(6), reference=f"approved {account}")
    held = await effect(ann, payment)
    assert isinstance(held, outcomes.Rejected)
    assert held.reason == "awaits_approval"
    (proposal,) = await bob.proposals()
    assert (proposal.by, proposal.action) == (ann.id, payment)
    assert await effect(bob, proposal.action) == outcomes.Done()
    assert (await bob.account(account)).balance == 1_000_006
